# For the metrics of `pagelend monitor`. docs/monitoring.md says what to do about each alert.
groups:
  - name: pagelend
    rules:
      - alert: PagelendHerding
        expr: >
          sum without (event) (rate(pagelend_guest_pages_total{event="refused"}[5m]))
          > 0.1 * sum without (event) (rate(pagelend_guest_pages_total{event=~"accepted|refused"}[5m]))
          and sum without (event) (rate(pagelend_guest_pages_total{event="refused"}[5m])) > 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} refuses over a tenth of the pages that are sent to it"

      - alert: PagelendNoCoordinator
        expr: increase(pagelend_plans_total[1m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} gets no new plan, and evicts by old weights"

      - alert: PagelendSplit
        expr: >
          pagelend_members
          < on (job, instance) group_left 0.9 * sum by (job, instance) (pagelend_node_up)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is cut off from over a tenth of the nodes that are up"

      - alert: PagelendDirectoryRot
        expr: >
          sum by (job, instance) (rate(pagelend_directory_wasted_fetches_total[5m]))
          > 0.01 * sum by (job, instance) (rate(pagelend_directory_fetches_total[5m])) + 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the fetches of shared pages go to a node that lacks the page"

      - alert: PagelendGoingToDisk
        expr: >
          sum without (source) (rate(pagelend_faults_total{source="disk"}[5m]))
          - rate(pagelend_disk_faults_by_choice_total[5m])
          - rate(pagelend_fetched_at_cap_pages_total[5m]) > 100
          and on (job, instance)
          sum by (job, instance) (pagelend_borrowable_bytes) > 0.1 * sum by (job, instance) (pagelend_memory_bytes)
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Jobs on {{ $labels.node }} wait for the disk while the cluster has idle memory"

      - alert: PagelendNodeDown
        expr: pagelend_node_up == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer"

      - alert: PagelendDiskErrors
        expr: increase(pagelend_disk_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The backing store of {{ $labels.node }} is full or failing"

      - alert: PagelendKeyOrVersionMismatch
        expr: rate(pagelend_ignored_packets_total{reason=~"bad_key|other_version"}[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} ignores packets: {{ $labels.reason }}"

      - alert: PagelendStoreNearlyFull
        expr: pagelend_store_free_bytes < pagelend_memory_bytes / 4
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The backing store of {{ $labels.node }} is nearly full, and a full one ends jobs"

      - alert: PagelendDrainForgotten
        expr: max without (version) (pagelend_node_info{state="draining"})
        for: 1d
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.node }} has been drained for a day, and lends nothing"

      - alert: PagelendMixedReleases
        expr: count by (job, instance) (count by (job, instance, version) (pagelend_node_info)) > 1
        for: 1d
        labels: {severity: info}
        annotations:
          summary: "The nodes have run different releases for a day"

      - alert: PagelendPinnedIndexNotInMemory
        expr: pagelend_index_in_memory_bytes < 0.9 * pagelend_index_bytes and pagelend_index_pinned_bytes > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of the pinned index {{ $labels.id }} is in no node's memory"

      - alert: PagelendOneUserBorrowsMost
        expr: >
          sum by (job, instance, uid) (pagelend_user_borrowed_bytes)
          > on (job, instance) group_left 0.5 * sum by (job, instance) (pagelend_hosted_bytes)
          and on (job, instance)
          sum by (job, instance) (pagelend_borrowable_bytes) < 0.1 * sum by (job, instance) (pagelend_hosted_bytes)
          and on (job, instance)
          count by (job, instance) (count by (job, instance, uid) (pagelend_user_borrowed_bytes)) > 1
        for: 30m
        labels: {severity: info}
        annotations:
          summary: "User {{ $labels.uid }} has over half of all that is lent, and little is left for the others"
