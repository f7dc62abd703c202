# Only the `fuzz` preset can link these. The others list them so that they are linted.
function(fairfetch_fuzzer name)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp ${ARGN})
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ff_protocol)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
endfunction()

# Single files, because the whole runtime is slow to compile a fourth time.
set(runtime ${PROJECT_SOURCE_DIR}/src/runtime)
fairfetch_fuzzer(wire ${runtime}/net/inbox.cpp)
fairfetch_fuzzer(saved_data ${runtime}/server/saved_data.cpp ${runtime}/server/postscripts.cpp
                 ${runtime}/server/omissions.cpp ${runtime}/server/file_storage.cpp)
target_link_libraries(saved_data_fuzzer PRIVATE ff_server spdlog::spdlog)
fairfetch_fuzzer(gather)
target_link_libraries(gather_fuzzer PRIVATE ff_server)
fairfetch_fuzzer(rings ${runtime}/agent/ring_reader.cpp)
set(agent_parts runtime/agent/attached_job runtime/agent/ring_reader
                runtime/agent/desk_keeper sim/node_machine sim/block_calls sim/library
                sim/catalog_store sim/cluster sim/control_plane sim/daemons sim/disk sim/host
                sim/processors sim/world)
list(TRANSFORM agent_parts REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/\\1.cpp")
fairfetch_fuzzer(agent ${agent_parts})
target_link_libraries(agent_fuzzer PRIVATE ff_agent ff_reading ff_server ff_controller)
fairfetch_fuzzer(desks)
target_link_libraries(desks_fuzzer PRIVATE ff_agent)
fairfetch_fuzzer(row_cache)
target_link_libraries(row_cache_fuzzer PRIVATE ff_agent)
