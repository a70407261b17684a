# Example Prometheus alert rules. They assume a scrape job called "chainstore".
# docs/monitoring.md describes the metrics and the responses.
#
# A server outside the current epoch reports a stale projection, so rules about
# a chain count only the servers with chainstore_serving == 1.
groups:
  - name: chainstore
    rules:
      # A target that does not answer has no series, which would resolve its alerts. These two
      # rules read their own output, so they keep the last value for as long as the target is
      # configured. The range only bridges an outage of Prometheus.
      - record: chain:chainstore_chain_epoch:last
        expr: >
          max by (chain) (chainstore_chain_epoch)
          or (max by (chain) (last_over_time(chain:chainstore_chain_epoch:last[1d])) and on () up{job="chainstore"})

      - record: instance:chainstore_certificate_expiry_timestamp_seconds:last
        expr: >
          min by (instance, server) (chainstore_certificate_expiry_timestamp_seconds)
          or (
            min by (instance, server) (last_over_time(instance:chainstore_certificate_expiry_timestamp_seconds:last[1d]))
            and on (instance) up{job="chainstore"} == 0
          )

      # A server spreads its files over the disks of a class, so their sum is what runs out.
      - record: server_class:available_disk_space:ratio
        expr: sum by (server, chain, class) (chainstore_disk_available_bytes) / sum by (server, chain, class) (chainstore_disk_size_bytes)

      # A full chain that has handed over all its names and keys needs no operator.
      # The chains that own them alert when space runs out everywhere.
      - record: chain:full_without_slots:bool
        expr: >
          max by (chain) (chainstore_full and on (instance) chainstore_serving == 1) == 1
          and max by (chain) (chainstore_chain_slots and on (instance) chainstore_serving == 1) == 0

      - alert: ChainstoreServerDown
        expr: up{job="chainstore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: ChainstoreChainUnavailable
        expr: chain:chainstore_chain_epoch:last unless on (chain) chainstore_serving == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server of chain {{ $labels.chain }} is serving."

      - alert: ChainstoreChainReadOnly
        expr: max by (chain) (chainstore_chain_members and on (instance) chainstore_serving == 1) < 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Chain {{ $labels.chain }} has one member and accepts no writes."

      - alert: ChainstoreChainBelowThreeCopies
        expr: >
          min by (chain) (
            (chainstore_chain_members - chainstore_chain_repairing_members)
            and on (instance) chainstore_serving == 1
          ) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Chain {{ $labels.chain }} has {{ $value }} complete copies."

      - alert: ChainstoreProvisionalSeal
        expr: max by (chain) (chainstore_chain_provisional_seals and on (instance) chainstore_serving == 1) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Chain {{ $labels.chain }} cannot prove absence, so listings and new objects fail."
          description: "`chainstore status` names the servers that were not heard and the command that makes the seal final."

      - alert: ChainstoreRepairBacklog
        expr: >
          chainstore_missing_bytes > 0
          and chainstore_missing_bytes / rate(chainstore_repaired_bytes_total[15m]) > 24 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} lacks {{ $value | humanize1024 }}B, and repair is stalled or needs more than a day."

      - alert: ChainstoreChecksumErrors
        expr: increase(chainstore_checksum_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Scrubbing or reads found damaged data on {{ $labels.server }}."

      - alert: ChainstoreDiskFailed
        expr: chainstore_disk_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} ({{ $labels.path }}) of {{ $labels.server }} has failed or is missing."

      - alert: ChainstoreDiskSpaceLow
        expr: server_class:available_disk_space:ratio < 0.1 unless on (chain) chain:full_without_slots:bool
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has {{ $value | humanizePercentage }} of its {{ $labels.class }} space left."

      - alert: ChainstoreArchiverBehind
        # The open pack is always unarchived. The threshold is four packs of the default size.
        expr: chainstore_unarchived_bytes > 16 * 2^30
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has {{ $value | humanize1024 }}B to archive."

      - alert: ChainstoreLogDiskFilling
        expr: server_class:available_disk_space:ratio{class="log"} < 0.25 and on (server) chainstore_unarchived_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.server }} has {{ $value | humanizePercentage }} of its log space left, although it has archive disks."

      - alert: ChainstoreArchiveFull
        # A pack, of 4 GiB by default, must fit on one disk.
        expr: max by (server, chain) (chainstore_disk_available_bytes{class="archive"}) < 5 * 2^30 unless on (chain) chain:full_without_slots:bool
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No archive disk of {{ $labels.server }} has space for a pack, so its log disks fill."

      - alert: ChainstoreScrubOverdue
        # A server raises its rate for a pass every 28 days.
        expr: max by (server) (chainstore_disk_scrub_age_seconds) > 100 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.server }} was last scrubbed {{ $value | humanizeDuration }} ago."

      - alert: ChainstoreServerFull
        expr: chainstore_full == 1 unless on (chain) chain:full_without_slots:bool
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.server }} is full, so chain {{ $labels.chain }} refuses blobs, and it still owns names and keys."

      - alert: ChainstoreCertificateExpiring
        # Scrapes fail once the certificate has expired.
        expr: instance:chainstore_certificate_expiry_timestamp_seconds:last - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.server }} expires in {{ $value | humanizeDuration }}."

      - alert: ChainstoreAlarm
        expr: chainstore_alarms > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.server }} needs an operator. `chainstore status` prints the alarm."

      - alert: ChainstoreMirrorLag
        expr: max by (chain) (chainstore_mirror_lag_seconds and on (instance) chainstore_serving == 1) > 5 * 60
        labels: {severity: critical}
        annotations:
          summary: "The mirror of chain {{ $labels.chain }} lacks data that is {{ $value | humanizeDuration }} old."

      - alert: ChainstoreMirrorUnknown
        # No server of the chain has had a recent report of what the mirror holds.
        expr: >
          max by (chain) (chainstore_mirror_silence_seconds)
          unless on (chain) (chainstore_mirror_lag_seconds and on (instance) chainstore_mirror_silence_seconds < 90)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The agent does not report what the mirror of chain {{ $labels.chain }} holds."

      - alert: ChainstoreMirrorFailing
        expr: max by (chain) (chainstore_mirror_failing and on (instance) chainstore_serving == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The mirror of chain {{ $labels.chain }} has a problem, which `chainstore status` prints."

      - alert: ChainstoreBehindMirror
        expr: max(chainstore_mirror_cluster_behind) == 1
        labels: {severity: critical}
        annotations:
          summary: "The cluster has lost data that its mirror holds. Stop all writers."

      - alert: ChainstorePrefixNearQuota
        expr: 0.9 <= max by (prefix) (chainstore_quota_used_bytes / chainstore_quota_limit_bytes) < 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.prefix }} uses {{ $value | humanizePercentage }} of its quota."

      - alert: ChainstorePrefixOverQuota
        expr: max by (prefix) (chainstore_quota_used_bytes / chainstore_quota_limit_bytes) >= 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.prefix }} has reached its quota, so its writes are refused."

      - alert: ChainstoreRegistryNoQuorum
        expr: max(chainstore_registry_quorum) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server reaches a registry quorum that has the cluster map, so no chain can replace a failed member."

      - alert: ChainstoreRegistryUnreachable
        expr: chainstore_registry_quorum == 0 and on () max(chainstore_registry_quorum) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the registry although other servers can, so its chain may not survive a crash."

      - alert: ChainstoreRegistryNodeDown
        expr: max by (node) (chainstore_registry_node_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Registry node {{ $labels.node }} does not count towards a quorum. `chainstore status` prints why."

      - alert: ChainstoreRegistryCertificateExpiring
        expr: min by (node) (chainstore_registry_certificate_expiry_timestamp_seconds) - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of registry node {{ $labels.node }} expires in {{ $value | humanizeDuration }}."

      - alert: ChainstoreRegistryFull
        expr: max(chainstore_registry_full) == 1
        labels: {severity: critical}
        annotations:
          summary: "The registry has reached its quota, so no chain can replace a failed member."

      - alert: ChainstoreRegistryNearQuota
        expr: max(chainstore_registry_size_bytes / chainstore_registry_quota_bytes) >= 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The registry uses {{ $value | humanizePercentage }} of its quota."
