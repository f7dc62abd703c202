# For `promtool test rules`.
rule_files: [../../packaging/alerts.yml]
tests:
  - name: a rebuild pages nobody, and neither does a controller that is cut off
    interval: 1m
    input_series:
      - {series: 'fairfetch_controller_degraded_shards{instance="a"}', values: 64 64 64 0x20}
      - {series: 'fairfetch_controller_unavailable_shards{instance="a"}', values: 0x10 8x10}
      - {series: 'fairfetch_controller_unavailable_shards{instance="b"}', values: 256x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: FairfetchShardsDegraded}
      - {eval_time: 9m, alertname: FairfetchShardsUnavailable}
      - eval_time: 13m
        alertname: FairfetchShardsUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 8 shards have no copy that is up. Start their servers.}
  - name: a slow server and a dead one are named, and one that was drained is not
    interval: 1m
    input_series:
      - {series: 'fairfetch_controller_servers_up{server="0"}', values: 1x10}
      - {series: 'fairfetch_controller_servers_slow{server="0"}', values: 0 1x9}
      - {series: 'fairfetch_controller_servers_up{server="1"}', values: 0x10}
      - {series: 'fairfetch_controller_servers_draining{server="1"}', values: 1x10}
      - {series: 'fairfetch_controller_servers_forgotten{server="1"}', values: 0x10}
      - {series: 'fairfetch_controller_servers_up{server="2"}', values: 0x10}
      - {series: 'fairfetch_controller_servers_draining{server="2"}', values: 0x10}
      - {series: 'fairfetch_controller_servers_forgotten{server="2"}', values: 0x10}
    alert_rule_test:
      - eval_time: 3m
        alertname: FairfetchServerSlow
        exp_alerts:
          - exp_labels: {severity: warning, server: "0"}
            exp_annotations: {summary: Server 0 is slow. Check its host and its link.}
      - eval_time: 6m
        alertname: FairfetchServerDown
        exp_alerts:
          - exp_labels: {severity: warning, server: "2"}
            exp_annotations: {summary: Server 2 is down.}
