# Input of `promtool test rules`. Each series has one sample per minute, and each check lists every firing alert.
rule_files: [../../../deploy/alerts.yml]
tests:
  - name: a chain stays unavailable for longer than every range, and then returns
    interval: 1m
    input_series:
      - series: 'up{job="chainstore",instance="a"}'
        values: 1x9 0x1599 1x30
      - series: 'chainstore_chain_epoch{instance="a",server="a",chain="0"}'
        values: 1x9 stale _x1599 2x30
      - series: 'chainstore_serving{instance="a",server="a",chain="0"}'
        values: 1x9 stale _x1599 1x30
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="ChainstoreChainUnavailable"}', value: 1}
          - {labels: '{alertname="ChainstoreServerDown"}', value: 1}
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="ChainstoreChainUnavailable"}', value: 1}
          - {labels: '{alertname="ChainstoreServerDown"}', value: 1}
      - expr: *firing
        eval_time: 26h
        exp_samples:
          - {labels: '{alertname="ChainstoreChainUnavailable"}', value: 1}
          - {labels: '{alertname="ChainstoreServerDown"}', value: 1}
      - expr: *firing
        eval_time: 27h
        exp_samples: []

  - name: a cluster is removed from the scrape configuration
    interval: 1m
    input_series:
      - series: 'up{job="chainstore",instance="a"}'
        values: 1x9 stale
      - series: 'chainstore_chain_epoch{instance="a",server="a",chain="0"}'
        values: 1x9 stale
      - series: 'chainstore_serving{instance="a",server="a",chain="0"}'
        values: 1x9 stale
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples: []

  - name: a certificate expires, scrapes fail, and it is renewed
    interval: 1m
    input_series:
      - series: 'up{job="chainstore",instance="a"}'
        values: 1x9 0x1599 1x30
      - series: 'chainstore_certificate_expiry_timestamp_seconds{instance="a",server="a",chain="0"}'
        values: 600x9 stale _x1599 90000000x30
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ChainstoreCertificateExpiring"}', value: 1}
      - expr: *firing
        eval_time: 26h
        exp_samples:
          - {labels: '{alertname="ChainstoreCertificateExpiring"}', value: 1}
          - {labels: '{alertname="ChainstoreServerDown"}', value: 1}
      - expr: *firing
        eval_time: 27h
        exp_samples: []

  - name: one server loses the registry, and then all do
    interval: 1m
    input_series:
      - series: 'chainstore_registry_quorum{instance="a"}'
        values: 0x200
      - series: 'chainstore_registry_quorum{instance="b"}'
        values: 1x9 0x179 1x10
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="ChainstoreRegistryNoQuorum"}', value: 1}
      - expr: *firing
        eval_time: 195m
        exp_samples: []
      - expr: *firing
        eval_time: 201m
        exp_samples:
          - {labels: '{alertname="ChainstoreRegistryUnreachable"}', value: 1}

  - name: a registry node's certificate nears its expiry, and then no server reaches that node
    interval: 1m
    input_series:
      - series: 'chainstore_registry_certificate_expiry_timestamp_seconds{instance="a",node="r"}'
        values: 2595600x200
      - series: 'chainstore_registry_node_up{instance="a",node="r"}'
        values: 0x200
      - series: 'chainstore_registry_node_up{instance="b",node="r"}'
        values: 1x119 0x80
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples: []
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ChainstoreRegistryCertificateExpiring"}', value: 1}
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="ChainstoreRegistryCertificateExpiring"}', value: 1}
          - {labels: '{alertname="ChainstoreRegistryNodeDown"}', value: 1}

  - name: the registry fills up
    interval: 1m
    input_series:
      - series: 'chainstore_registry_size_bytes{instance="a"}'
        values: 79x29 80x170
      - series: 'chainstore_registry_quota_bytes{instance="a"}'
        values: 100x200
      - series: 'chainstore_registry_full{instance="a"}'
        values: 0x59 1x140
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples: []
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="ChainstoreRegistryNearQuota"}', value: 1}
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="ChainstoreRegistryFull"}', value: 1}
          - {labels: '{alertname="ChainstoreRegistryNearQuota"}', value: 1}

  - name: lasting conditions of a server that answers
    interval: 1m
    input_series:
      - series: 'up{job="chainstore",instance="a"}'
        values: 1x200
      - series: 'chainstore_serving{instance="a",server="a",chain="0"}'
        values: 1x200
      - series: 'chainstore_chain_epoch{instance="a",server="a",chain="0"}'
        values: 1x200
      - series: 'chainstore_chain_members{instance="a",server="a",chain="0"}'
        values: 1x200
      - series: 'chainstore_chain_repairing_members{instance="a",server="a",chain="0"}'
        values: 0x200
      - series: 'chainstore_chain_provisional_seals{instance="a",server="a",chain="0"}'
        values: 1x200
      - series: 'chainstore_missing_bytes{instance="a",server="a",chain="0"}'
        values: 4096x200
      - series: 'chainstore_repaired_bytes_total{instance="a",server="a",chain="0"}'
        values: 0x200
      - series: 'chainstore_checksum_errors_total{instance="a",server="a",chain="0"}'
        values: 0+1x200
      - series: 'chainstore_disk_up{instance="a",server="a",chain="0"}'
        values: 0x200
      - series: 'chainstore_disk_available_bytes{instance="a",server="a",chain="0"}'
        values: 9x200
      - series: 'chainstore_disk_size_bytes{instance="a",server="a",chain="0"}'
        values: 100x200
      - series: 'chainstore_full{instance="a",server="a",chain="0"}'
        values: 1x200
      - series: 'chainstore_alarms{instance="a",server="a",chain="0"}'
        values: 1x200
    promql_expr_test:
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="ChainstoreAlarm"}', value: 1}
          - {labels: '{alertname="ChainstoreChainBelowThreeCopies"}', value: 1}
          - {labels: '{alertname="ChainstoreChainReadOnly"}', value: 1}
          - {labels: '{alertname="ChainstoreChecksumErrors"}', value: 1}
          - {labels: '{alertname="ChainstoreDiskFailed"}', value: 1}
          - {labels: '{alertname="ChainstoreDiskSpaceLow"}', value: 1}
          - {labels: '{alertname="ChainstoreProvisionalSeal"}', value: 1}
          - {labels: '{alertname="ChainstoreRepairBacklog"}', value: 1}
          - {labels: '{alertname="ChainstoreServerFull"}', value: 1}

  - name: a chain without slots runs low, fills up, and gets slots back
    interval: 1m
    input_series:
      - series: 'chainstore_serving{instance="a",server="a",chain="0"}'
        values: 1x200
      - series: 'chainstore_chain_slots{instance="a",server="a",chain="0"}'
        values: 0x119 100x80
      - series: 'chainstore_full{instance="a",server="a",chain="0"}'
        values: 0x59 1x140
      - series: 'chainstore_disk_size_bytes{instance="a",server="a",chain="0",class="archive"}'
        values: 1e12x200
      - series: 'chainstore_disk_available_bytes{instance="a",server="a",chain="0",class="archive"}'
        values: 1e10x59 1e9x140
      # A removed server has an old cluster map.
      - series: 'chainstore_serving{instance="b",server="b",chain="0"}'
        values: 0x200
      - series: 'chainstore_chain_slots{instance="b",server="b",chain="0"}'
        values: 100x200
    promql_expr_test:
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="ChainstoreDiskSpaceLow"}', value: 1}
      - expr: *firing
        eval_time: 115m
        exp_samples: []
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="ChainstoreArchiveFull"}', value: 1}
          - {labels: '{alertname="ChainstoreDiskSpaceLow"}', value: 1}
          - {labels: '{alertname="ChainstoreServerFull"}', value: 1}

  - name: the archive fills, the archiver stops, and the log disk fills
    interval: 1m
    input_series:
      - series: 'chainstore_disk_size_bytes{server="a",class="archive"}'
        values: 1e12x200
      - series: 'chainstore_disk_available_bytes{server="a",class="archive"}'
        values: 5e11x29 1e9x170
      - series: 'chainstore_unarchived_bytes{server="a"}'
        values: 4e9x59 2e10x140
      - series: 'chainstore_disk_size_bytes{server="a",class="log"}'
        values: 100x200
      - series: 'chainstore_disk_available_bytes{server="a",class="log"}'
        values: 90x119 20x80
      - series: 'chainstore_disk_scrub_age_seconds{server="a",class="archive"}'
        values: 8e6x119 9e6x80
      # A server without archive disks keeps its data on its log disks.
      - series: 'chainstore_disk_size_bytes{server="b",class="log"}'
        values: 100x200
      - series: 'chainstore_disk_available_bytes{server="b",class="log"}'
        values: 20x200
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples: []
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="ChainstoreArchiveFull"}', value: 1}
          - {labels: '{alertname="ChainstoreDiskSpaceLow"}', value: 1}
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="ChainstoreArchiveFull"}', value: 1}
          - {labels: '{alertname="ChainstoreArchiverBehind"}', value: 1}
          - {labels: '{alertname="ChainstoreDiskSpaceLow"}', value: 1}
          - {labels: '{alertname="ChainstoreLogDiskFilling"}', value: 1}
          - {labels: '{alertname="ChainstoreScrubOverdue"}', value: 1}

  - name: a mirror lags, then its agent fails, and then finds a rollback
    interval: 1m
    input_series:
      - series: 'chainstore_serving{instance="a",server="a",chain="0"}'
        values: 1x40
      - series: 'chainstore_mirror_silence_seconds{instance="a",server="a",chain="0"}'
        values: 1x40
      - series: 'chainstore_mirror_lag_seconds{instance="a",server="a",chain="0"}'
        values: 2x9 400x9 stale
      - series: 'chainstore_mirror_failing{instance="a",server="a",chain="0"}'
        values: 0x19 1x20
      - series: 'chainstore_mirror_cluster_behind{instance="a",server="a",chain="0"}'
        values: 0x29 1x10
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="ChainstoreMirrorLag"}', value: 1}
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="ChainstoreBehindMirror"}', value: 1}
          - {labels: '{alertname="ChainstoreMirrorFailing"}', value: 1}
          - {labels: '{alertname="ChainstoreMirrorUnknown"}', value: 1}

  - name: a prefix approaches its quota, and reaches it
    interval: 1m
    input_series:
      - series: 'chainstore_quota_limit_bytes{instance="a",server="a",chain="0",prefix="lab1"}'
        values: 100x40
      - series: 'chainstore_quota_used_bytes{instance="a",server="a",chain="0",prefix="lab1"}'
        values: 80x9 95x9 101x20
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="ChainstorePrefixNearQuota"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="ChainstorePrefixOverQuota"}', value: 1}
