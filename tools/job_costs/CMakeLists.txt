add_executable(job_costs main.cpp)
target_link_libraries(job_costs PRIVATE fairfetch::fairfetch)
