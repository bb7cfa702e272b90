# Alerts for a tailcut fleet. docs/monitoring.md says what to do about each.
# Test a change with: promtool test rules alerts_test.yml
groups:
  - name: tailcut
    rules:
      - alert: TailcutMissingDeadlines
        # For a deadline promised at the 99.9th percentile. Requests that failed before their model
        # was known have no such label, and count against all queries. Background work has only what
        # is left over, and retries, so it counts in none of these rules.
        expr: |
          sum by (model) (rate(tailcut_queries_total{priority!="background", kind="refused", cause!~"client|input"}[5m]))
            / (
              sum by (model) (rate(tailcut_queries_total{priority!="background", model!=""}[5m]))
              or sum(rate(tailcut_queries_total{priority!="background"}[5m]))
            ) > 0.001
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the queries{{ with $labels.model }} for {{ . }}{{ end }} are missed, most by
            {{ printf `topk(1, sum by (cause) (rate(tailcut_queries_total{priority!="background", model="%s", kind="refused", cause!~"client|input"}[5m])))` $labels.model
            | query | first | label "cause" }}; `tailcut status` says what to do

      - alert: TailcutCertificateExpired
        expr: tailcut_certificate_expired > 0
        labels: { severity: critical }
        annotations:
          summary: "No client can connect to {{ $labels.instance }}; renew its `--tls` certificate"

      - alert: TailcutServerAnswersWrongly
        expr: sum by (reason) (increase(tailcut_cut_offs_total{reason=~"wrong_bundle|garbage"}[10m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "A server was cut off for {{ $labels.reason }}; the frontends' logs name it"

      - alert: TailcutServerWasWrong
        expr: increase(tailcut_server_lapses_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} went wrong, and may have given wrong answers marked exact"

      - alert: TailcutServersDisagree
        expr: topk(1, increase(tailcut_server_disputes_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Servers give different outputs for one input, and {{ $labels.instance }} most often"

      - alert: TailcutServerFenced
        expr: max(tailcut_fenced_servers{state="fenced"}) > 0
        labels: { severity: warning }
        annotations:
          summary: "A machine is fenced for wrong outputs; `tailcut status` names it"

      - alert: TailcutServerSuspended
        expr: max(tailcut_fenced_servers{state="suspended"}) > 0
        labels: { severity: critical }
        annotations:
          summary: "A server is wrong, and the fleet has no room to fence it; `tailcut status` names it"

      - alert: TailcutDisputeUnsettled
        expr: sum(increase(tailcut_unsettled_disputes_total[1h])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Servers differ with no majority, so two must agree on each answer; `tailcut status` names them"

      - alert: TailcutServerWithdrawn
        expr: tailcut_server_withdrawn > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is out of service; `tailcut status` says why"

      - alert: TailcutInputInQuarantine
        expr: max(tailcut_quarantined_inputs) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Servers keep being lost with one input, which is now refused"

      - alert: TailcutReconstructionsWithheld
        expr: max by (model, version) (tailcut_reconstructions_withheld) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Reconstructions of {{ $labels.model }} {{ $labels.version }} are too poor to serve"

      - alert: TailcutAgreementFalling
        # A version that was below its floor in training has nowhere to fall.
        expr: |
          avg by (model, version) (tailcut_agreement_ratio)
            < avg by (model, version) (tailcut_agreement_trained_ratio + tailcut_agreement_floor_ratio) / 2
          and max by (model, version) (tailcut_agreement_trained_ratio > tailcut_agreement_floor_ratio)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Agreement of {{ $labels.model }} {{ $labels.version }} is over halfway to its floor"

      - alert: TailcutRebuildingForWantOfRoom
        expr: |
          sum(rate(tailcut_rebuilt_for_room_total[5m]))
            / sum(rate(tailcut_queries_total{priority!="background"}[5m])) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of answers are approximate because the servers are full"

      - alert: TailcutManyReconstructions
        expr: |
          sum by (model) (rate(tailcut_queries_total{kind="reconstructed"}[5m]))
            / sum by (model) (rate(tailcut_queries_total{priority!="background"}[5m])) > 0.05
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the queries for {{ $labels.model }} get reconstructions"

      - alert: TailcutNoRoomForParity
        # The ratio moves only as queries come. Short deadlines lower it too, which no server would mend.
        expr: |
          avg(tailcut_cover_ratio unless on (instance) sum by (instance) (rate(tailcut_queries_total{priority!="background"}[5m])) == 0) < 0.8
          unless max(rate(tailcut_server_demand_seconds_total[5m])) < 0.7
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The servers have room to protect only {{ $value | humanizePercentage }} of the queries"

      - alert: TailcutServerSuspected
        # Until a model is deployed, frontends have no use for any server.
        expr: |
          max by (server, rack) (tailcut_suspected_server) == 1
          unless on () (count(tailcut_server_lanes) unless count(tailcut_server_loaded))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Frontends keep avoiding {{ $labels.server }} on {{ $labels.rack }}"

      - alert: TailcutInferencesFailing
        expr: sum by (instance) (rate(tailcut_server_dropped_jobs_total{reason="failed"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The model keeps failing on {{ $labels.instance }}"

      - alert: TailcutFrontendNearlyFull
        expr: rate(tailcut_frontend_demand_seconds_total[5m]) > 0.7
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The frontend {{ $labels.instance }} is {{ $value | humanizePercentage }} busy"

      - alert: TailcutNoFrontend
        # No miss is counted then.
        expr: absent(tailcut_frontend_demand_seconds_total)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No frontend can be scraped, so the fleet may be answering nothing

      - alert: TailcutNodeDown
        expr: up{job=~".*tailcut.*"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"

  - name: tailcut-capacity
    rules:
      - record: tailcut:seconds_per_answer
        expr: |
          sum by (model) (rate(tailcut_usage_server_seconds_total[2m]))
            / (sum by (model) (rate(tailcut_usage_queries_total[2m]) - rate(tailcut_usage_missed_total[2m])) > 0)
      # The work that was refused for want of servers, as a multiple of the work that was done.
      - record: tailcut:unmet_ratio
        expr: |
          sum(
            sum by (model) (rate(tailcut_queries_total{priority!="background", cause=~"no_room|server_queue"}[2m]))
              * tailcut:seconds_per_answer
          ) / (sum(
            sum by (model) (rate(tailcut_queries_total{priority!="background", kind!="refused"}[2m]))
              * tailcut:seconds_per_answer
          ) > 0) or vector(0)
      # For a load of 0.65 and a spare of 0.25, which are the chart's defaults. Change them to yours.
      - record: tailcut:servers_needed
        expr: ceil(sum(rate(tailcut_server_demand_seconds_total[2m])) * (1 + tailcut:unmet_ratio) / 0.65 * 1.25)
      # For a load of 0.5, likewise.
      - record: tailcut:frontends_needed
        expr: ceil(sum(rate(tailcut_frontend_demand_seconds_total[2m])) / 0.5)
