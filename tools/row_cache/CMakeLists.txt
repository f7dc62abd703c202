add_executable(row_cache main.cpp hit_times.cpp miss_rates.cpp)
target_link_libraries(row_cache PRIVATE ff_cache CLI11::CLI11)
