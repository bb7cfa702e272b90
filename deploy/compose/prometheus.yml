global:
  scrape_interval: 2s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tailcut
    static_configs:
      - targets: ["frontend-1:9100", "frontend-2:9100"]
        labels: { role: frontend }
      - targets: ["server-1:9100", "server-2:9100", "server-3:9100", "server-4:9100", "server-5:9100"]
        labels: { role: server }
