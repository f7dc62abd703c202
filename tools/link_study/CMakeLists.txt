add_executable(link_study main.cpp paths.cpp ${PROJECT_SOURCE_DIR}/tests/link/link_rig.cpp)
target_include_directories(link_study PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(link_study PRIVATE ff_checkers)
