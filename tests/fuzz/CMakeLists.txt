# Only the `fuzz` preset can link these. The others list them so that they are linted.
function(fairfetch_fuzzer name)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp ${ARGN})
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ff_protocol)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
endfunction()

# Single files, because the daemons are slow to compile a fourth time.
set(src ${PROJECT_SOURCE_DIR}/src)
fairfetch_fuzzer(wire ${src}/net/inbox.cpp)
fairfetch_fuzzer(saved_data ${src}/server_daemon/saved_data.cpp ${src}/server_daemon/trailers.cpp
                 ${src}/server_daemon/omissions.cpp ${src}/server_daemon/file_storage.cpp)
target_link_libraries(saved_data_fuzzer PRIVATE ff_server spdlog::spdlog)
fairfetch_fuzzer(gather)
target_link_libraries(gather_fuzzer PRIVATE ff_server)
fairfetch_fuzzer(rings ${src}/agent_daemon/ring_reader.cpp)
set(agent_parts agent_daemon/attached_job agent_daemon/ring_reader
                agent_daemon/request_buffer_pool sim/node_machine sim/block_calls sim/library
                sim/catalog_store sim/cluster sim/control_plane sim/daemons sim/disk sim/host
                sim/processors sim/staged_waits sim/trips sim/world)
list(TRANSFORM agent_parts REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/\\1.cpp")
fairfetch_fuzzer(agent ${agent_parts})
target_link_libraries(agent_fuzzer PRIVATE ff_agent ff_reading ff_server ff_controller)
fairfetch_fuzzer(request_buffers)
target_link_libraries(request_buffers_fuzzer PRIVATE ff_agent)
fairfetch_fuzzer(row_cache)
target_link_libraries(row_cache_fuzzer PRIVATE ff_agent)
fairfetch_fuzzer(parquet ${src}/predict/parquet_layout.cpp ${src}/predict/columns.cpp)
