# Each alert stays quiet when it should, and then fires. One value is one minute.
rule_files: [alerts.yml]

tests:
  - name: A burst of refusals is let pass, and a lasting 1% is not
    interval: 1m
    input_series:
      - series: tailcut_queries_total{model="m", kind="exact"}
        values: 0+9900x60
      - series: tailcut_queries_total{model="m", kind="refused", cause="decoding"}
        values: 0x19 99+99x40
      - series: tailcut_queries_total{model="m", kind="refused", cause="no_room"}
        values: 0+1x60
    alert_rule_test:
      - { alertname: TailcutMissingDeadlines, eval_time: 19m }
      - alertname: TailcutMissingDeadlines
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: critical, model: m }
            exp_annotations:
              summary: 1% of the queries for m are missed, most by decoding; `tailcut status` says what to do

  - name: Clients' own mistakes raise no alert, and requests that were never read do
    interval: 1m
    input_series:
      - series: tailcut_queries_total{model="m", kind="exact"}
        values: 0+4000x60
      - series: tailcut_queries_total{model="m", kind="refused", cause="client"}
        values: 0+700x60
      - series: tailcut_queries_total{kind="refused", cause="input"}
        values: 0+700x60
      - series: tailcut_queries_total{kind="refused", cause="socket"}
        values: 0x19 600+600x40
    alert_rule_test:
      - { alertname: TailcutMissingDeadlines, eval_time: 19m }
      - alertname: TailcutMissingDeadlines
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: 10% of the queries are missed, most by socket; `tailcut status` says what to do

  - name: A backfill's refusals raise no alert, and its answers hide none
    interval: 1m
    input_series:
      - series: tailcut_queries_total{model="m", priority="live", kind="exact"}
        values: 0+99x60
      - series: tailcut_queries_total{model="m", priority="live", kind="refused", cause="decoding"}
        values: 0x19 1+1x40
      - series: tailcut_queries_total{model="m", priority="background", kind="exact"}
        values: 0+9000x60
      - series: tailcut_queries_total{model="m", priority="background", kind="refused", cause="socket"}
        values: 0+900x60
    alert_rule_test:
      - { alertname: TailcutMissingDeadlines, eval_time: 19m }
      - alertname: TailcutMissingDeadlines
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: critical, model: m }
            exp_annotations:
              summary: 1% of the queries for m are missed, most by decoding; `tailcut status` says what to do

  - name: One wrong digest is enough, and a frozen server is not
    interval: 1m
    input_series:
      - series: tailcut_cut_offs_total{reason="stuck"}
        values: 0+1x60
      - series: tailcut_cut_offs_total{reason="wrong_bundle"}
        values: 0x19 1x40
    alert_rule_test:
      - { alertname: TailcutServerAnswersWrongly, eval_time: 19m }
      - alertname: TailcutServerAnswersWrongly
        eval_time: 21m
        exp_alerts:
          - exp_labels: { severity: critical, reason: wrong_bundle }
            exp_annotations:
              summary: A server was cut off for wrong_bundle; the frontends' logs name it

  - name: One frontend that withholds is enough
    interval: 1m
    input_series:
      - series: tailcut_reconstructions_withheld{instance="a", model="m", version="2"}
        values: 0x60
      - series: tailcut_reconstructions_withheld{instance="b", model="m", version="2"}
        values: 0x19 1x40
    alert_rule_test:
      - { alertname: TailcutReconstructionsWithheld, eval_time: 21m }
      - alertname: TailcutReconstructionsWithheld
        eval_time: 23m
        exp_alerts:
          - exp_labels: { severity: warning, model: m, version: "2" }
            exp_annotations:
              summary: Reconstructions of m 2 are too poor to serve

  - name: Agreement warns before it reaches the floor
    interval: 1m
    input_series:
      - series: tailcut_agreement_ratio{model="m", version="2"}
        values: 0.85x19 0.75x40
      - series: tailcut_agreement_trained_ratio{model="m", version="2"}
        values: 0.9x60
      - series: tailcut_agreement_floor_ratio{model="m", version="2"}
        values: 0.7x60
    alert_rule_test:
      - { alertname: TailcutAgreementFalling, eval_time: 30m }
      - alertname: TailcutAgreementFalling
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning, model: m, version: "2" }
            exp_annotations:
              summary: Agreement of m 2 is over halfway to its floor

  - name: Agreement that was never above its floor has not fallen
    interval: 1m
    input_series:
      - { series: 'tailcut_agreement_ratio{model="m", version="2"}', values: 0x60 }
      - { series: 'tailcut_agreement_trained_ratio{model="m", version="2"}', values: 0x60 }
      - { series: 'tailcut_agreement_floor_ratio{model="m", version="2"}', values: 0.6x60 }
    alert_rule_test:
      - { alertname: TailcutAgreementFalling, eval_time: 40m }

  - name: Reconstructions should be the exception
    interval: 1m
    input_series:
      - series: tailcut_queries_total{model="m", kind="exact"}
        values: 0+900x60
      - series: tailcut_queries_total{model="m", kind="reconstructed"}
        values: 0+10x19 290+100x40
    alert_rule_test:
      - { alertname: TailcutManyReconstructions, eval_time: 19m }
      - alertname: TailcutManyReconstructions
        eval_time: 50m
        exp_alerts:
          - exp_labels: { severity: warning, model: m }
            exp_annotations:
              summary: 10% of the queries for m get reconstructions

  - name: Cover may dip in a burst, but not stay down
    interval: 1m
    input_series:
      - series: tailcut_cover_ratio{instance="a"}
        values: 1x19 0.5x40
    alert_rule_test:
      - { alertname: TailcutNoRoomForParity, eval_time: 30m }
      - alertname: TailcutNoRoomForParity
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The servers have room to protect only 50% of the queries

  - name: The cover that an idle frontend last had says nothing
    interval: 1m
    input_series:
      - series: tailcut_cover_ratio{instance="a"}
        values: 0.5x60
      - series: tailcut_queries_total{instance="a", model="m", kind="exact"}
        values: 0+100x29 2900x30
    alert_rule_test:
      - alertname: TailcutNoRoomForParity
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The servers have room to protect only 50% of the queries
      - { alertname: TailcutNoRoomForParity, eval_time: 40m }

  - name: Servers are asked for only while some are busy
    interval: 1m
    input_series:
      - { series: 'tailcut_cover_ratio{instance="a"}', values: 0.5x60 }
      - { series: 'tailcut_server_demand_seconds_total{instance="s"}', values: 0+6x29 228+54x30 }
      - { series: 'tailcut_server_demand_seconds_total{instance="t"}', values: 0+6x60 }
    alert_rule_test:
      - { alertname: TailcutNoRoomForParity, eval_time: 29m }
      - alertname: TailcutNoRoomForParity
        eval_time: 55m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The servers have room to protect only 50% of the queries

  - name: A server is not suspected while no server has a model
    interval: 1m
    input_series:
      - { series: 'tailcut_suspected_server{server="s", rack="r", health="out"}', values: 1x60 }
      - { series: 'tailcut_server_lanes{instance="t"}', values: 2x60 }
      - { series: 'tailcut_server_loaded{instance="t"}', values: _x20 1x40 }
    alert_rule_test:
      - { alertname: TailcutServerSuspected, eval_time: 19m }
      - alertname: TailcutServerSuspected
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning, server: s, rack: r }
            exp_annotations:
              summary: Frontends keep avoiding s on r

  - name: A server that goes from silent to out is one alert
    interval: 1m
    input_series:
      - series: tailcut_suspected_server{server="s", rack="r", health="silent"}
        values: 1x4 stale
      - series: tailcut_suspected_server{server="s", rack="r", health="out"}
        values: _x5 1x40
    alert_rule_test:
      - { alertname: TailcutServerSuspected, eval_time: 9m }
      - alertname: TailcutServerSuspected
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, server: s, rack: r }
            exp_annotations:
              summary: Frontends keep avoiding s on r

  - name: One bad input is let pass
    interval: 1m
    input_series:
      - series: tailcut_server_dropped_jobs_total{instance="a", reason="failed"}
        values: 0 1x18 2+1x40
    alert_rule_test:
      - { alertname: TailcutInferencesFailing, eval_time: 12m }
      - alertname: TailcutInferencesFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: The model keeps failing on a

  - name: A busy server is not a busy frontend
    interval: 1m
    input_series:
      - series: tailcut_frontend_demand_seconds_total{instance="quiet"}
        values: 0+24x60
      - series: tailcut_frontend_demand_seconds_total{instance="front"}
        values: 0+54x60
    promql_expr_test:
      - expr: tailcut:frontends_needed
        eval_time: 10m
        exp_samples: [{ labels: "tailcut:frontends_needed", value: 3 }]
    alert_rule_test:
      - { alertname: TailcutFrontendNearlyFull, eval_time: 5m }
      - alertname: TailcutFrontendNearlyFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: front }
            exp_annotations:
              summary: The frontend front is 90% busy

  - name: One frontend is enough, and none is not
    interval: 1m
    input_series:
      - series: tailcut_frontend_demand_seconds_total{instance="a"}
        values: 0x5 stale
      - series: tailcut_frontend_demand_seconds_total{instance="b"}
        values: 0x19 stale
    alert_rule_test:
      - { alertname: TailcutNoFrontend, eval_time: 19m }
      - alertname: TailcutNoFrontend
        eval_time: 22m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No frontend can be scraped, so the fleet may be answering nothing

  - name: Only our own nodes count
    interval: 1m
    input_series:
      - series: up{job="other", instance="x"}
        values: 0x60
      - series: up{job="tailcut", instance="a"}
        values: 1x19 0x40
    alert_rule_test:
      - { alertname: TailcutNodeDown, eval_time: 22m }
      - alertname: TailcutNodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, job: tailcut, instance: a }
            exp_annotations:
              summary: a cannot be scraped

  - name: Traffic that fills 384 servers needs 739 with their spares
    interval: 1m
    input_series:
      - series: tailcut_server_demand_seconds_total{instance="a"}
        values: 0+11520x10
      - series: tailcut_server_demand_seconds_total{instance="b"}
        values: 0+11520x10
    promql_expr_test:
      - expr: tailcut:servers_needed
        eval_time: 10m
        exp_samples: [{ labels: "tailcut:servers_needed", value: 739 }]

  - name: Ten full servers that refuse three quarters of their work should be 77
    interval: 1m
    input_series:
      - { series: tailcut_server_demand_seconds_total, values: 0+600x10 }
      - { series: 'tailcut_queries_total{model="slow", kind="exact"}', values: 0+500x10 }
      - { series: 'tailcut_queries_total{model="slow", kind="refused", cause="no_room"}', values: 0+1800x10 }
      - { series: 'tailcut_usage_queries_total{model="slow"}', values: 0+2300x10 }
      - { series: 'tailcut_usage_missed_total{model="slow"}', values: 0+1800x10 }
      - { series: 'tailcut_usage_server_seconds_total{model="slow"}', values: 0+500x10 }
      - { series: 'tailcut_queries_total{model="quick", kind="exact"}', values: 0+10000x10 }
      - { series: 'tailcut_usage_queries_total{model="quick"}', values: 0+10000x10 }
      - { series: 'tailcut_usage_missed_total{model="quick"}', values: 0x10 }
      - { series: 'tailcut_usage_server_seconds_total{model="quick"}', values: 0+100x10 }
    promql_expr_test:
      - expr: tailcut:servers_needed
        eval_time: 10m
        exp_samples: [{ labels: "tailcut:servers_needed", value: 77 }]

  - name: Answers that are rebuilt for want of room raise an alert
    interval: 1m
    input_series:
      - series: tailcut_queries_total{model="m", kind="exact"}
        values: 0+1000x20
      - series: tailcut_rebuilt_for_room_total
        values: 0+40x20
    alert_rule_test:
      - alertname: TailcutRebuildingForWantOfRoom
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: 4% of answers are approximate because the servers are full

  - name: A server that was wrong, a disagreement and a poison each raise an alert
    interval: 1m
    input_series:
      - series: tailcut_server_lapses_total{instance="s"}
        values: 0x9 1x10
      - series: tailcut_server_disputes_total{instance="s"}
        values: 0x9 2x10
      - series: tailcut_server_disputes_total{instance="t"}
        values: 0x9 1x10
      - series: tailcut_server_withdrawn{instance="s"}
        values: 0x9 1x10
      - series: tailcut_fenced_servers{state="fenced"}
        values: 0x9 1x10
      - series: tailcut_fenced_servers{state="suspended"}
        values: 0x12 1x7
      - series: tailcut_unsettled_disputes_total
        values: 0x9 1x10
      - series: tailcut_quarantined_inputs
        values: 0x9 1x10
    alert_rule_test:
      - { alertname: TailcutServerWasWrong, eval_time: 9m }
      - { alertname: TailcutServersDisagree, eval_time: 9m }
      - { alertname: TailcutInputInQuarantine, eval_time: 9m }
      - { alertname: TailcutServerFenced, eval_time: 9m }
      - { alertname: TailcutServerSuspended, eval_time: 12m }
      - { alertname: TailcutDisputeUnsettled, eval_time: 9m }
      - { alertname: TailcutServerWithdrawn, eval_time: 11m }
      - alertname: TailcutServerWasWrong
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, instance: s }
            exp_annotations:
              summary: s went wrong, and may have given wrong answers marked exact
      - alertname: TailcutServersDisagree
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, instance: s }
            exp_annotations:
              summary: Servers give different outputs for one input, and s most often
      - alertname: TailcutServerFenced
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A machine is fenced for wrong outputs; `tailcut status` names it
      - alertname: TailcutServerSuspended
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: A server is wrong, and the fleet has no room to fence it; `tailcut status` names it
      - alertname: TailcutDisputeUnsettled
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Servers differ with no majority, so two must agree on each answer; `tailcut status` names them
      - alertname: TailcutInputInQuarantine
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Servers keep being lost with one input, which is now refused
      - alertname: TailcutServerWithdrawn
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: warning, instance: s }
            exp_annotations:
              summary: s is out of service; `tailcut status` says why

  - name: A frontend's certificate expires
    interval: 1m
    input_series:
      - { series: 'tailcut_certificate_expired{instance="f"}', values: 0 0 1 }
    alert_rule_test:
      - { alertname: TailcutCertificateExpired, eval_time: 1m }
      - alertname: TailcutCertificateExpired
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, instance: f }
            exp_annotations:
              summary: No client can connect to f; renew its `--tls` certificate
