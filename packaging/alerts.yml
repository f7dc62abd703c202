# Alerts for Prometheus: list this file under rule_files, and scrape every admin port.
# A controller that is cut off sees trouble everywhere, so `min` believes the most hopeful one.
groups:
  - name: fairfetch
    rules:
      - alert: FairfetchNoController
        expr: absent(fairfetch_controller_epoch)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No controller has the cluster's map, so no failure is repaired."}
      - alert: FairfetchShardsUnavailable
        expr: min(fairfetch_controller_unavailable_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards have no copy that is up. Start their servers."}
      - alert: FairfetchDataLost
        expr: >
          min(fairfetch_controller_lost_shards + fairfetch_controller_lost_sealed_regions
              + fairfetch_controller_corrupt_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Some blocks have no sound copy. See `fairfetch region list`."}
      - alert: FairfetchNoRoomForSecondCopies
        expr: min(fairfetch_controller_shards_without_room) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Writes to {{ $value }} shards wait. Add a server, or delete regions."}
      - alert: FairfetchShardsDegraded
        expr: min(fairfetch_controller_degraded_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "One more failure could lose {{ $value }} shards."}
      - alert: FairfetchServerDown
        expr: >
          max by (server) (fairfetch_controller_servers_up + fairfetch_controller_servers_draining
                           + fairfetch_controller_servers_forgotten) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Server {{ $labels.server }} is down."}
      - alert: FairfetchServerSlow
        expr: min by (server) (fairfetch_controller_servers_slow * fairfetch_controller_servers_up) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Server {{ $labels.server }} is slow. Check its host and its link."}
      - alert: FairfetchDiskFailing
        expr: max by (server) (fairfetch_controller_servers_disk_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of server {{ $labels.server }} is full, slow or failing."}
      - alert: FairfetchNearlyFull
        expr: min(fairfetch_controller_reserved_bytes / fairfetch_controller_room_bytes) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Regions have reserved {{ $value | humanizePercentage }} of the room."}
      - alert: FairfetchControllerHasProblems
        expr: fairfetch_controller_problems > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a problem. See its log and `fairfetch status`."}
