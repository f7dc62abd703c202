add_executable(promise_client
  forks.cpp jobs.cpp main.cpp restoring.cpp rows.cpp trained_table.cpp training.cpp workers.cpp)
add_executable(promise_pages pages.cpp)
foreach(program promise_client promise_pages)
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(${program} PRIVATE fairfetch_shared CLI11::CLI11 Threads::Threads)
endforeach()
add_dependencies(promise_client promise_pages fairfetch_preload)
add_test(NAME promise_check COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/test_check.py)
if(NOT FAIRFETCH_SANITIZE)  # A sanitizer's library must be loaded first.
  add_library(promise_planted MODULE planted.cpp)
  target_link_libraries(promise_planted PRIVATE fairfetch_shared ${CMAKE_DL_LIBS})
  add_test(NAME promise_check_planted
    COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/test_planted.py
      $<TARGET_FILE_DIR:promise_client> $<TARGET_FILE:promise_planted>)
endif()
