# Alert rules for Meshvault. alerts_test.yml tests each one.
groups:
  - name: meshvault
    rules:
      - alert: MeshvaultNodeNotScraped
        expr: up{job="meshvault"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus can't scrape {{ $labels.instance }}. Is the node down, or has the scraping credential expired?"
      - alert: MeshvaultSiteSilent
        # Prometheus remembers a site for a day, and the other sites do until it is retired.
        expr: >-
          max by (site) (max_over_time(meshvault_site_has_leader[1d]) or label_replace(max by (peer) (meshvault_link_up) == 0, "site", "$1", "peer", "(.*)"))
          unless max by (site) (meshvault_site_has_leader)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.site }} answers Prometheus."
      # Every node reports its whole site, so each rule asks whether any node sees it well.
      - alert: MeshvaultSiteHasNoLeader
        expr: max by (site) (meshvault_site_has_leader) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} takes no backups. Run meshvault status."
      # A node that is cut off calls itself up, so it has no say while another has a leader.
      - alert: MeshvaultNodeDown
        expr: >-
          max by (site, node) (meshvault_node_up unless ignoring (node)
          (meshvault_site_has_leader == 0 and on (site) meshvault_site_has_leader == 1)) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is down or catching up."
      - alert: MeshvaultNoSpare
        expr: max by (site) (meshvault_storage_spares) < 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Some data at {{ $labels.site }} would not survive the loss of another node."
      - alert: MeshvaultScrubLate
        expr: max by (site, node) (meshvault_node_oldest_unchecked_seconds) > on (site) group_left max by (site) (meshvault_scrub_period_seconds)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The scrub of {{ $labels.node }} is late, so rot may go unnoticed. Run meshvault status."
      - alert: MeshvaultSiteUnhealthy
        expr: max by (site) (meshvault_site_healthy) == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has not healed in two hours. Run meshvault status."
      - alert: MeshvaultSnapshotsDamaged
        expr: max by (site) (meshvault_damaged_snapshots) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Snapshots have lost data at {{ $labels.site }}. meshvault status names the files to an administrator."
      - alert: MeshvaultDiskRotting
        expr: max by (site, node) (increase(meshvault_node_bad_shards_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has found bad shards. Check its disk."
      - alert: MeshvaultSiteFillingUp
        expr: min by (site) (meshvault_storage_full_in_seconds) < 30 * 86400
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} will be full within 30 days. Add a node, expire snapshots, or bring back any site that is away."
      - alert: MeshvaultSiteNearlyFull
        expr: max by (site) (meshvault_storage_free_bytes / (meshvault_storage_free_bytes + meshvault_storage_used_bytes)) < 0.05
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has under 5% of its space left."
      - alert: MeshvaultDataFolderFillingUp
        expr: min by (site, node) (meshvault_node_data_folder_free_bytes / meshvault_node_data_folder_bytes) < 0.2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The data folder of {{ $labels.node }} has under 20% of its space left."
      - alert: MeshvaultDataFolderNearlyFull
        expr: min by (site, node) (meshvault_node_data_folder_free_bytes / meshvault_node_data_folder_bytes) < 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The data folder of {{ $labels.node }} has under 5% of its space left. The node will soon take no new data."
      - alert: MeshvaultCollectionFailing
        expr: max by (site) (meshvault_collection_failed) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} is not reclaiming space. Run meshvault gc."
      - alert: MeshvaultLinkDown
        expr: max by (site, peer) (meshvault_link_up) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} is out of contact with {{ $labels.peer }}."
      - alert: MeshvaultReplicationBehind
        # A site gives no estimate unless it is fairly sure.
        expr: max by (site) (meshvault_replication_eta_seconds) > 86400 or max by (site) (meshvault_replication_waited_seconds) > 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} needs more than a day to catch up."
      - alert: MeshvaultSnapshotsLost
        expr: max(meshvault_hosts_with_finding{finding="lost"}) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "No site holds the whole of some hosts' newest backups. Run meshvault report."
      # Only one site may have heard of a failure. The wait lets the host try again.
      - alert: MeshvaultBackupsFailed
        expr: max by (cause) (meshvault_hosts_failed) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Backups of {{ $value }} hosts have failed ({{ $labels.cause }}). Run meshvault report."
      # A site that is cut off sees the others' hosts as late, so all sites must agree on that. It misses their other findings.
      - alert: MeshvaultHostsNeedALook
        expr: >-
          min by (finding) (meshvault_hosts_with_finding{finding="late"}) > 0 or
          max by (finding) (meshvault_hosts_with_finding{finding=~"shrunken|rewritten|suspect|two_machines|partial|torn|wrong_bitmap|test_failed|grown|in_trash|job_removed|job_paused"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Some backups are {{ $labels.finding }}. Run meshvault report."
      # Some verdicts are pending all night, each for a moment.
      - alert: MeshvaultVerdictsPending
        expr: max(meshvault_hosts_with_finding{finding="verdict_pending"}) > 0
        for: 26h
        labels: {severity: warning}
        annotations:
          summary: "For over a day, some backups have not been checked for sudden loss. Run meshvault report."
      - alert: MeshvaultHostsNeverSeen
        expr: max(meshvault_hosts_with_finding{finding="never_seen"}) > 0
        for: 26h
        labels: {severity: warning}
        annotations:
          summary: "Some hosts are enrolled but have no backup. Run meshvault report."
      - alert: MeshvaultHeldAtOneSite
        expr: max(meshvault_hosts_with_finding{finding=~"one_site|out_of_reach"}) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "For twelve hours, some backups have been held at one site only. Run meshvault report."
      - alert: MeshvaultCopiesMissing
        expr: max(meshvault_hosts_with_finding{finding="missing_copies"}) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "A site lacks the newest snapshots of {{ $value }} hosts. Is it full or away? Run meshvault report."
      - alert: MeshvaultPlacementUnmet
        expr: max(meshvault_hosts_with_finding{finding=~"too_few_keepers|misplaced"}) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "For twelve hours, some hosts have had too few keepers, or copies outside their fence. Run meshvault placement list."
      - alert: MeshvaultBucketClash
        expr: max(meshvault_bucket_clashes) > 0
        labels: {severity: critical}
        annotations:
          summary: "Sites wrote to a bucket while they were apart, and its backups may not restore. Run meshvault bucket list."
      - alert: MeshvaultBucketsBehind
        expr: max by (site, peer) (meshvault_bucket_behind_seconds) > 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.peer }} is over an hour behind the buckets of {{ $labels.site }}. Run meshvault bucket list there."
