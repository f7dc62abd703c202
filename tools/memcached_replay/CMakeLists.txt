add_executable(memcached_replay main.cpp)
target_include_directories(memcached_replay PRIVATE ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(memcached_replay PRIVATE ff_cluster ff_cache ff_report)
