# Scrapes every node of a fleet, as listed by `tailcut watch`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tailcut
    http_sd_configs:
      - url: http://127.0.0.1:8080/targets
