find_package(GTest REQUIRED)
include(GoogleTest)

# fairfetch_tests(NAME LIBRARY...) builds the current folder's sources as NAME_tests, labelled NAME.
function(fairfetch_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources} ${PROJECT_SOURCE_DIR}/tests/check_invariants.cpp)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE ${ARGN} ff_base GTest::gmock GTest::gtest_main)
  fairfetch_precompile(${name}_tests test)
  # Simulated tests have one thread, and some are long. Others may start a cluster, so get two cores.
  if(name MATCHES "^(sim|link)$")
    set(scheduling COST 20)
  else()
    set(scheduling PROCESSORS 2)
  endif()
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST
    PROPERTIES LABELS ${name} ${scheduling})
endfunction()

file(GLOB lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list ${lists})
  cmake_path(GET list PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
