# The best that we found a stock Envoy to do in front of tailcut's frontends, for a 60 ms deadline.
# Journal 4601 has the figures, beside those of `tailcut proxy`.
#
# Envoy cannot tell a frozen frontend from a busy one by its requests. So it probes each frontend
# all the time, cuts the connections of one that misses a probe, and retries what was on them.
static_resources:
  listeners:
    - address: { socket_address: { address: 127.0.0.1, port_value: 8000 } }
      filter_chains:
        - filters:
            - name: http
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: tailcut
                generate_request_id: false
                # Its own refusals then look like a frontend's.
                local_reply_config:
                  body_format:
                    json_format: { reason: unavailable, error: "unavailable: %LOCAL_REPLY_BODY%" }
                http_filters:
                  - name: router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router
                      suppress_envoy_headers: true
                route_config:
                  virtual_hosts:
                    - name: tailcut
                      domains: ["*"]
                      routes:
                        - match: { prefix: / }
                          route:
                            cluster: frontends
                            timeout: 0.060s
                            retry_policy:
                              retry_on: reset,connect-failure
                              num_retries: 2
                              # The default waits up to 25 ms.
                              retry_back_off: { base_interval: 0.001s, max_interval: 0.001s }
                              host_selection_retry_max_attempts: 5
                              retry_host_predicate:
                                - name: others
                                  typed_config:
                                    "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
  clusters:
    - name: frontends
      type: STRICT_DNS
      lb_policy: LEAST_REQUEST
      load_assignment:
        cluster_name: frontends
        endpoints:
          - lb_endpoints:
              - endpoint: { address: { socket_address: { address: tailcut-each, port_value: 8000 } } }
      close_connections_on_host_health_failure: true
      # Or a frontend's health would reach the balancer a second late.
      common_lb_config: { update_merge_window: 0s }
      health_checks:
        - http_health_check: { path: /v2/health/ready }
          interval: 0.002s
          no_traffic_interval: 0.1s
          timeout: 0.003s
          unhealthy_threshold: 1
          healthy_threshold: 1
      circuit_breakers:
        thresholds:
          # The default allows three retries at once, and one frontend's freeze needs dozens.
          - { max_retries: 256, max_connections: 16384, max_requests: 16384 }
