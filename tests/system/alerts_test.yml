# For `promtool test rules`. Node "well" is healthy throughout, "capped" has a job at its
# --borrow, and each other node has one failure.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - interval: 15s
    input_series:
      - {series: 'pagelend_guest_pages_total{node="well",event="accepted"}', values: 0+900000x99}
      - {series: 'pagelend_guest_pages_total{node="well",event="refused"}', values: 0+3000x99}
      - {series: 'pagelend_guest_pages_total{node="herded",event="accepted"}', values: 0+9000x99}
      - {series: 'pagelend_guest_pages_total{node="herded",event="refused"}', values: 0+3000x99}
      - {series: 'pagelend_plans_total{node="well"}', values: 0+7x99}
      - {series: 'pagelend_plans_total{node="stuck"}', values: 5+0x99}
      - {series: 'pagelend_node_up{node="well"}', values: 1+0x99}
      - {series: 'pagelend_node_up{node="alone"}', values: 1+0x99}
      - {series: 'pagelend_node_up{node="dead"}', values: 0+0x99}
      - {series: 'pagelend_members{node="well"}', values: 2+0x99}
      - {series: 'pagelend_members{node="alone"}', values: 1+0x99}
      - {series: 'pagelend_directory_fetches_total{node="well"}', values: 0+90000x99}
      - {series: 'pagelend_directory_wasted_fetches_total{node="misled"}', values: 0+9000x99}
      - {series: 'pagelend_faults_total{node="well",source="remote"}', values: 0+90000x99}
      - {series: 'pagelend_faults_total{node="well",source="disk"}', values: 0+6030x99}
      - {series: 'pagelend_disk_faults_by_choice_total{node="well"}', values: 0+6000x99}
      - {series: 'pagelend_faults_total{node="slow",source="disk"}', values: 0+6000x99}
      - {series: 'pagelend_disk_faults_by_choice_total{node="slow"}', values: 0+0x99}
      - {series: 'pagelend_fetched_at_cap_pages_total{node="slow"}', values: 0+0x99}
      - {series: 'pagelend_fetched_at_cap_pages_total{node="well"}', values: 0+0x99}
      - {series: 'pagelend_faults_total{node="capped",source="disk"}', values: 0+6000x99}
      - {series: 'pagelend_disk_faults_by_choice_total{node="capped"}', values: 0+0x99}
      - {series: 'pagelend_fetched_at_cap_pages_total{node="capped"}', values: 0+6000x99}
      - {series: 'pagelend_store_free_bytes{node="well"}', values: 30+0x99}
      - {series: 'pagelend_store_free_bytes{node="filled"}', values: 20+0x99}
      - {series: 'pagelend_memory_bytes{node="filled"}', values: 100+0x99}
      - {series: 'pagelend_memory_bytes{node="well"}', values: 100+0x99}
      - {series: 'pagelend_borrowable_bytes{node="well"}', values: 50+0x99}
      - {series: 'pagelend_disk_errors_total{node="well"}', values: 3+0x99}
      - {series: 'pagelend_disk_errors_total{node="broken"}', values: 0+1x99}
      - {series: 'pagelend_ignored_packets_total{node="well",reason="replays"}', values: 0+1x99}
      - {series: 'pagelend_ignored_packets_total{node="odd",reason="bad_key"}', values: 0+1x99}
    promql_expr_test:
      - expr: sum by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PagelendHerding",node="herded"}', value: 1}
          - {labels: '{alertname="PagelendNoCoordinator",node="stuck"}', value: 1}
          - {labels: '{alertname="PagelendSplit",node="alone"}', value: 1}
          - {labels: '{alertname="PagelendDirectoryRot"}', value: 1}
          - {labels: '{alertname="PagelendGoingToDisk",node="slow"}', value: 1}
          - {labels: '{alertname="PagelendNodeDown",node="dead"}', value: 1}
          - {labels: '{alertname="PagelendDiskErrors",node="broken"}', value: 1}
          - {labels: '{alertname="PagelendKeyOrVersionMismatch",node="odd"}', value: 1}
          - {labels: '{alertname="PagelendStoreNearlyFull",node="filled"}', value: 1}

  - name: a full cluster goes to disk by design, and a few wasted fetches are normal
    interval: 15s
    input_series:
      - {series: 'pagelend_faults_total{node="slow",source="disk"}', values: 0+6000x99}
      - {series: 'pagelend_disk_faults_by_choice_total{node="slow"}', values: 0+0x99}
      - {series: 'pagelend_fetched_at_cap_pages_total{node="slow"}', values: 0+0x99}
      - {series: 'pagelend_memory_bytes{node="slow"}', values: 100+0x99}
      - {series: 'pagelend_borrowable_bytes{node="slow"}', values: 1+0x99}
      - {series: 'pagelend_directory_fetches_total{node="slow"}', values: 0+90000x99}
      - {series: 'pagelend_directory_wasted_fetches_total{node="slow"}', values: 0+600x99}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: what has lasted too long
    interval: 1m
    input_series:
      - {series: 'pagelend_node_info{node="well",version="0.6.1",state="up"}', values: 1+0x1500}
      - {series: 'pagelend_node_info{node="left",version="0.6.0",state="draining"}', values: 1+0x1500}
      - {series: 'pagelend_index_bytes{id="whole"}', values: 100+0x1500}
      - {series: 'pagelend_index_in_memory_bytes{id="whole"}', values: 100+0x1500}
      - {series: 'pagelend_index_pinned_bytes{id="whole"}', values: 100+0x1500}
      - {series: 'pagelend_index_bytes{id="half"}', values: 100+0x1500}
      - {series: 'pagelend_index_in_memory_bytes{id="half"}', values: 50+0x1500}
      - {series: 'pagelend_index_pinned_bytes{id="half"}', values: 50+0x1500}
      - {series: 'pagelend_index_bytes{id="unpinned"}', values: 100+0x1500}
      - {series: 'pagelend_index_in_memory_bytes{id="unpinned"}', values: 50+0x1500}
      - {series: 'pagelend_index_pinned_bytes{id="unpinned"}', values: 0+0x1500}
      - {series: 'pagelend_user_borrowed_bytes{node="well",uid="1"}', values: 40+0x1500}
      - {series: 'pagelend_user_borrowed_bytes{node="left",uid="1"}', values: 40+0x1500}
      - {series: 'pagelend_user_borrowed_bytes{node="well",uid="2"}', values: 20+0x1500}
      - {series: 'pagelend_hosted_bytes{node="well"}', values: 100+0x1500}
      - {series: 'pagelend_borrowable_bytes{node="well"}', values: 50+0x120 5+0x1380}
    promql_expr_test:
      - expr: sum by (alertname, id) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="PagelendPinnedIndexNotInMemory",id="half"}', value: 1}
      - expr: sum by (alertname, node, id, uid) (ALERTS{alertstate="firing"})
        eval_time: 24h10m
        exp_samples:
          - {labels: '{alertname="PagelendPinnedIndexNotInMemory",id="half"}', value: 1}
          - {labels: '{alertname="PagelendDrainForgotten",node="left"}', value: 1}
          - {labels: '{alertname="PagelendMixedReleases"}', value: 1}
          - {labels: '{alertname="PagelendOneUserBorrowsMost",uid="1"}', value: 1}
