# The expected failures of the bugs in KNOWN_ISSUES.md that need a cluster of their own.
#
# Each script says in its docstring what is right, and ends with "RIGHT:" and the status 0, or with
# "WRONG:" and 1. One that can't be set up ends with 2. `--control` leaves the trigger out. When you
# fix a bug, fold its script into that area's tests, and delete it.

# These show the bug whatever the machine's speed, so CI requires that they fail.
set(certain
  cached_open_keeps_an_ended_program_alive
  closed_cached_regions_keep_their_indexes
  closed_versions_keep_their_room_after_an_agents_restart
  ctrl_c_does_not_end_batches
  grown_table_is_called_deleted_after_a_backup
  old_credential_passes_for_an_outage
  one_region_fails_all_of_a_call
  private_region_closed_in_an_agents_restart_keeps_its_room
  publish_many_takes_a_timeout_for_each_128
  report_gives_a_tables_bytes_to_others
  report_names_tables_by_their_old_name
  spoilt_counters_hide_a_node_from_top
  table_of_wide_records_cannot_grow
  unpinned_weights_keep_their_room
  up_fails_unexplained_after_a_failed_sync_of_a_save
  worker_blames_its_agent_for_a_stopped_controller)
set(certain_with_frameworks
  full_quota_refuses_an_earlier_state
  keyed_step_needs_a_controller
  saving_only_trainable_weights_fails
  weighted_loader_reads_all_edges_into_memory)

# The others depend on a clock, a race or thousands of processes. Run them on an idle machine, with
# `ctest -C clock -L open_bugs`.
file(GLOB scripts CONFIGURE_DEPENDS *.py)
foreach(script ${scripts})
  cmake_path(GET script STEM name)
  set(only_on_request CONFIGURATIONS clock)
  set(labels open_bugs timed)
  if(name IN_LIST certain)
    set(only_on_request "")
  elseif(name IN_LIST certain_with_frameworks)
    set(only_on_request CONFIGURATIONS frameworks clock)
    list(APPEND labels frameworks)
  endif()
  add_test(NAME open_bugs.${name} ${only_on_request} COMMAND ${script})
  set_tests_properties(open_bugs.${name} PROPERTIES LABELS "${labels}"
    PASS_REGULAR_EXPRESSION "(^|\n)WRONG: ")
endforeach()
