# promtool test rules alerts_test.yml
# Site a has the trouble. Site b has less of it, or not for long.
rule_files: [alerts.yml]
tests:
  - name: NodeNotScraped
    interval: 1m
    input_series:
      - {series: 'up{job="meshvault",instance="a"}', values: 0x40}
      - {series: 'up{job="meshvault",instance="b"}', values: 1 0 0 0 1x36}
    alert_rule_test:
      - {eval_time: 9m, alertname: MeshvaultNodeNotScraped}
      - eval_time: 15m
        alertname: MeshvaultNodeNotScraped
        exp_alerts:
          - exp_labels: {instance: a, job: meshvault, severity: warning}
            exp_annotations: {summary: "Prometheus can't scrape a. Is the node down, or has the scraping credential expired?"}
  - name: SiteSilent
    interval: 1m
    input_series:
      - {series: 'meshvault_site_has_leader{site="a"}', values: 1 1 stale}
      - {series: 'meshvault_site_has_leader{site="b"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 4m, alertname: MeshvaultSiteSilent}
      - eval_time: 10m
        alertname: MeshvaultSiteSilent
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations: {summary: "No node of a answers Prometheus."}
  - name: SiteHasNoLeader
    interval: 1m
    input_series:
      - {series: 'meshvault_site_has_leader{site="a",instance="1"}', values: 0x40}
      - {series: 'meshvault_site_has_leader{site="b",instance="1"}', values: 0x40}
      - {series: 'meshvault_site_has_leader{site="a",instance="2"}', values: 0x40}
      - {series: 'meshvault_site_has_leader{site="b",instance="2"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: MeshvaultSiteHasNoLeader}
      - eval_time: 7m
        alertname: MeshvaultSiteHasNoLeader
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations: {summary: "Site a takes no backups. Run meshvault status."}
  - name: ScrubLate
    interval: 1m
    input_series:
      - {series: 'meshvault_node_oldest_unchecked_seconds{site="a",node="n1"}', values: 2592001+60x40}
      - {series: 'meshvault_node_oldest_unchecked_seconds{site="a",node="n2"}', values: 86400+60x40}
      - {series: 'meshvault_node_oldest_unchecked_seconds{site="b",node="n1"}', values: 2500000+60x40}
      - {series: 'meshvault_scrub_period_seconds{site="a"}', values: 2592000x40}
      - {series: 'meshvault_scrub_period_seconds{site="b"}', values: 2592000x40}
    alert_rule_test:
      - {eval_time: 9m, alertname: MeshvaultScrubLate}
      - eval_time: 15m
        alertname: MeshvaultScrubLate
        exp_alerts:
          - exp_labels: {site: a, node: n1, severity: warning}
            exp_annotations: {summary: "The scrub of n1 is late, so rot may go unnoticed. Run meshvault status."}
  - name: NodeDown
    interval: 1m
    input_series:
      - {series: 'meshvault_node_up{site="a",node="n1"}', values: 0x40}
      - {series: 'meshvault_node_up{site="b",node="n1"}', values: 0x5 1x35}
    alert_rule_test:
      - {eval_time: 9m, alertname: MeshvaultNodeDown}
      - eval_time: 15m
        alertname: MeshvaultNodeDown
        exp_alerts:
          - exp_labels: {site: a, node: n1, severity: warning}
            exp_annotations: {summary: "Node n1 is down or catching up."}
  - name: NodeCutOff
    interval: 1m
    input_series:
      - {series: 'meshvault_node_up{site="a",node="n1",instance="n1"}', values: 1x40}
      - {series: 'meshvault_node_up{site="a",node="n2",instance="n1"}', values: 0x40}
      - {series: 'meshvault_site_has_leader{site="a",instance="n1"}', values: 0x40}
      - {series: 'meshvault_node_up{site="a",node="n1",instance="n2"}', values: 0x40}
      - {series: 'meshvault_node_up{site="a",node="n2",instance="n2"}', values: 1x40}
      - {series: 'meshvault_site_has_leader{site="a",instance="n2"}', values: 1x40}
    alert_rule_test:
      - eval_time: 15m
        alertname: MeshvaultNodeDown
        exp_alerts:
          - exp_labels: {site: a, node: n1, severity: warning}
            exp_annotations: {summary: "Node n1 is down or catching up."}
  - name: NoSpare
    interval: 1m
    input_series:
      - {series: 'meshvault_storage_spares{site="a"}', values: 0x40}
      - {series: 'meshvault_storage_spares{site="b"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 4m, alertname: MeshvaultNoSpare}
      - eval_time: 10m
        alertname: MeshvaultNoSpare
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations: {summary: "Some data at a would not survive the loss of another node."}
  - name: SiteUnhealthy
    interval: 1m
    input_series:
      - {series: 'meshvault_site_healthy{site="a"}', values: 0x130}
      - {series: 'meshvault_site_healthy{site="b"}', values: 0x60 1x70}
    alert_rule_test:
      - {eval_time: 119m, alertname: MeshvaultSiteUnhealthy}
      - eval_time: 125m
        alertname: MeshvaultSiteUnhealthy
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Site a has not healed in two hours. Run meshvault status."}
  - name: SnapshotsDamaged
    interval: 1m
    input_series:
      - {series: 'meshvault_damaged_snapshots{site="a"}', values: 2x40}
      - {series: 'meshvault_damaged_snapshots{site="b"}', values: 2x5 0x35}
    alert_rule_test:
      - {eval_time: 14m, alertname: MeshvaultSnapshotsDamaged}
      - eval_time: 20m
        alertname: MeshvaultSnapshotsDamaged
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations: {summary: "Snapshots have lost data at a. meshvault status names the files to an administrator."}
  - name: DiskRotting
    interval: 1m
    input_series:
      - {series: 'meshvault_node_bad_shards_total{site="a",node="n1"}', values: 0x10 3x30}
      - {series: 'meshvault_node_bad_shards_total{site="b",node="n1"}', values: 3x10 0x30}
    alert_rule_test:
      - {eval_time: 5m, alertname: MeshvaultDiskRotting}
      - eval_time: 20m
        alertname: MeshvaultDiskRotting
        exp_alerts:
          - exp_labels: {site: a, node: n1, severity: warning}
            exp_annotations: {summary: "Node n1 has found bad shards. Check its disk."}
  - name: SiteFillingUp
    interval: 1m
    input_series:
      - {series: 'meshvault_storage_full_in_seconds{site="a"}', values: 1000000x400}
      - {series: 'meshvault_storage_full_in_seconds{site="b"}', values: 9000000x400}
    alert_rule_test:
      - {eval_time: 359m, alertname: MeshvaultSiteFillingUp}
      - eval_time: 365m
        alertname: MeshvaultSiteFillingUp
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Site a will be full within 30 days. Add a node, expire snapshots, or bring back any site that is away."}
  - name: SiteNearlyFull
    interval: 1m
    input_series:
      - {series: 'meshvault_storage_free_bytes{site="a"}', values: 4x40}
      - {series: 'meshvault_storage_free_bytes{site="b"}', values: 6x40}
      - {series: 'meshvault_storage_used_bytes{site="a"}', values: 96x40}
      - {series: 'meshvault_storage_used_bytes{site="b"}', values: 94x40}
    alert_rule_test:
      - {eval_time: 14m, alertname: MeshvaultSiteNearlyFull}
      - eval_time: 20m
        alertname: MeshvaultSiteNearlyFull
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations: {summary: "Site a has under 5% of its space left."}
  - name: DataFolderFillingUp
    interval: 1m
    input_series:
      - {series: 'meshvault_node_data_folder_free_bytes{site="a", node="n1"}', values: 19x70}
      - {series: 'meshvault_node_data_folder_free_bytes{site="a", node="n2"}', values: 21x70}
      - {series: 'meshvault_node_data_folder_bytes{site="a", node="n1"}', values: 100x70}
      - {series: 'meshvault_node_data_folder_bytes{site="a", node="n2"}', values: 100x70}
    alert_rule_test:
      - {eval_time: 59m, alertname: MeshvaultDataFolderFillingUp}
      - eval_time: 65m
        alertname: MeshvaultDataFolderFillingUp
        exp_alerts:
          - exp_labels: {site: a, node: n1, severity: warning}
            exp_annotations: {summary: "The data folder of n1 has under 20% of its space left."}
  - name: DataFolderNearlyFull
    interval: 1m
    input_series:
      - {series: 'meshvault_node_data_folder_free_bytes{site="a", node="n1"}', values: 4x20}
      - {series: 'meshvault_node_data_folder_free_bytes{site="a", node="n2"}', values: 6x20}
      - {series: 'meshvault_node_data_folder_bytes{site="a", node="n1"}', values: 100x20}
      - {series: 'meshvault_node_data_folder_bytes{site="a", node="n2"}', values: 100x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: MeshvaultDataFolderNearlyFull}
      - eval_time: 10m
        alertname: MeshvaultDataFolderNearlyFull
        exp_alerts:
          - exp_labels: {site: a, node: n1, severity: critical}
            exp_annotations: {summary: "The data folder of n1 has under 5% of its space left. The node will soon take no new data."}
  - name: CollectionFailing
    interval: 1m
    input_series:
      - {series: 'meshvault_collection_failed{site="a"}', values: 1x400}
      - {series: 'meshvault_collection_failed{site="b"}', values: 1x100 0x300}
    alert_rule_test:
      - {eval_time: 359m, alertname: MeshvaultCollectionFailing}
      - eval_time: 365m
        alertname: MeshvaultCollectionFailing
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Site a is not reclaiming space. Run meshvault gc."}
  - name: LinkDown
    interval: 1m
    input_series:
      - {series: 'meshvault_link_up{site="a",peer="c"}', values: 0x40}
      - {series: 'meshvault_link_up{site="b",peer="c"}', values: 0x10 1x30}
    alert_rule_test:
      - {eval_time: 14m, alertname: MeshvaultLinkDown}
      - eval_time: 20m
        alertname: MeshvaultLinkDown
        exp_alerts:
          - exp_labels: {site: a, peer: c, severity: warning}
            exp_annotations: {summary: "Site a is out of contact with c."}
  - name: ReplicationBehind
    interval: 1m
    input_series:
      - {series: 'meshvault_replication_eta_seconds{site="a"}', values: 90000x70}
      - {series: 'meshvault_replication_eta_seconds{site="b"}', values: 80000x70}
      - {series: 'meshvault_replication_waited_seconds{site="b"}', values: 80000x70}
      - {series: 'meshvault_replication_waited_seconds{site="c"}', values: 90000x70}
    alert_rule_test:
      - {eval_time: 59m, alertname: MeshvaultReplicationBehind}
      - eval_time: 65m
        alertname: MeshvaultReplicationBehind
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Site a needs more than a day to catch up."}
          - exp_labels: {site: c, severity: warning}
            exp_annotations: {summary: "Site c needs more than a day to catch up."}
  - name: BackupsFailed
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_failed{site="a",cause="before_script"}', values: 3x30}
      - {series: 'meshvault_hosts_failed{site="b",cause="before_script"}', values: 0x30}
      - {series: 'meshvault_hosts_failed{site="a",cause="command"}', values: 1x9 0x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: MeshvaultBackupsFailed}
      - eval_time: 20m
        alertname: MeshvaultBackupsFailed
        exp_alerts:
          - exp_labels: {cause: before_script, severity: warning}
            exp_annotations: {summary: "Backups of 3 hosts have failed (before_script). Run meshvault report."}
  - name: SnapshotsLost
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{site="a",finding="lost"}', values: 1x40}
      - {series: 'meshvault_hosts_with_finding{site="b",finding="lost"}', values: 0x40}
    alert_rule_test:
      - {eval_time: 14m, alertname: MeshvaultSnapshotsLost}
      - eval_time: 20m
        alertname: MeshvaultSnapshotsLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No site holds the whole of some hosts' newest backups. Run meshvault report."}
  - name: HostsNeedALook
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{site="a",finding="late"}', values: 9x70}
      - {series: 'meshvault_hosts_with_finding{site="b",finding="late"}', values: 1x70}
      - {series: 'meshvault_hosts_with_finding{site="a",finding="partial"}', values: 9x70}
      - {series: 'meshvault_hosts_with_finding{site="b",finding="partial"}', values: 0x70}
    alert_rule_test:
      - {eval_time: 59m, alertname: MeshvaultHostsNeedALook}
      - eval_time: 65m
        alertname: MeshvaultHostsNeedALook
        exp_alerts:
          - exp_labels: {finding: late, severity: warning}
            exp_annotations: {summary: "Some backups are late. Run meshvault report."}
          - exp_labels: {finding: partial, severity: warning}
            exp_annotations: {summary: "Some backups are partial. Run meshvault report."}
  - name: HostsLateOnlyAtACutOffSite
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{site="a",finding="late"}', values: 9x70}
      - {series: 'meshvault_hosts_with_finding{site="b",finding="late"}', values: 0x70}
    alert_rule_test:
      - {eval_time: 65m, alertname: MeshvaultHostsNeedALook}
  - name: HostsInTrash
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{site="a",finding="in_trash"}', values: 1x70}
    alert_rule_test:
      - eval_time: 65m
        alertname: MeshvaultHostsNeedALook
        exp_alerts:
          - exp_labels: {finding: in_trash, severity: warning}
            exp_annotations: {summary: "Some backups are in_trash. Run meshvault report."}
  - name: VerdictsPending
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{site="a",finding="verdict_pending"}', values: 1x1600}
      - {series: 'meshvault_hosts_with_finding{site="b",finding="verdict_pending"}', values: 0x1600}
    alert_rule_test:
      - {eval_time: 1559m, alertname: MeshvaultVerdictsPending}
      - eval_time: 1565m
        alertname: MeshvaultVerdictsPending
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "For over a day, some backups have not been checked for sudden loss. Run meshvault report."}
  - name: HostsNeverSeen
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{site="a",finding="never_seen"}', values: 1x1600}
      - {series: 'meshvault_hosts_with_finding{site="b",finding="never_seen"}', values: 0x1600}
    alert_rule_test:
      - {eval_time: 1559m, alertname: MeshvaultHostsNeverSeen}
      - eval_time: 1565m
        alertname: MeshvaultHostsNeverSeen
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Some hosts are enrolled but have no backup. Run meshvault report."}
  - name: HeldAtOneSite
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{site="a",finding="one_site"}', values: 5x740}
      - {series: 'meshvault_hosts_with_finding{site="b",finding="one_site"}', values: 0x740}
    alert_rule_test:
      - {eval_time: 719m, alertname: MeshvaultHeldAtOneSite}
      - eval_time: 725m
        alertname: MeshvaultHeldAtOneSite
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "For twelve hours, some backups have been held at one site only. Run meshvault report."}
  - name: SiteSilentForDays
    interval: 1m
    input_series:
      - {series: 'meshvault_site_has_leader{site="a"}', values: 1 1 stale}
      - {series: 'meshvault_site_has_leader{site="b"}', values: 1x3100}
      - {series: 'meshvault_link_up{site="b",peer="a"}', values: 1 1 0x3000 stale} # until it is retired
    alert_rule_test:
      - eval_time: 49h
        alertname: MeshvaultSiteSilent
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations: {summary: "No node of a answers Prometheus."}
      - {eval_time: 51h, alertname: MeshvaultSiteSilent}
  - name: CopiesMissing
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{finding="missing_copies",site="a"}', values: 2x200}
    alert_rule_test:
      - {eval_time: 1h, alertname: MeshvaultCopiesMissing}
      - eval_time: 3h
        alertname: MeshvaultCopiesMissing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A site lacks the newest snapshots of 2 hosts. Is it full or away? Run meshvault report."}
  - name: PlacementUnmet
    interval: 1m
    input_series:
      - {series: 'meshvault_hosts_with_finding{finding="misplaced",site="a"}', values: 2x740}
    alert_rule_test:
      - {eval_time: 11h, alertname: MeshvaultPlacementUnmet}
      - eval_time: 725m
        alertname: MeshvaultPlacementUnmet
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "For twelve hours, some hosts have had too few keepers, or copies outside their fence. Run meshvault placement list."}
  - name: Buckets
    interval: 1m
    input_series:
      - {series: 'meshvault_bucket_clashes{site="a"}', values: 0x9 1x9}
      - {series: 'meshvault_bucket_behind_seconds{site="a",peer="b"}', values: 0+60x100}
      - {series: 'meshvault_bucket_behind_seconds{site="a",peer="c"}', values: 2x100}
    alert_rule_test:
      - {eval_time: 5m, alertname: MeshvaultBucketClash}
      - eval_time: 12m
        alertname: MeshvaultBucketClash
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Sites wrote to a bucket while they were apart, and its backups may not restore. Run meshvault bucket list."}
      - {eval_time: 1h, alertname: MeshvaultBucketsBehind}
      - eval_time: 90m
        alertname: MeshvaultBucketsBehind
        exp_alerts:
          - exp_labels: {site: a, peer: b, severity: warning}
            exp_annotations: {summary: "Site b is over an hour behind the buckets of a. Run meshvault bucket list there."}
