find_package(GTest REQUIRED)
include(GoogleTest)

# ./dev test runs the tests of several builds together, so their names must differ.
set(test_prefix "")
if(FAIRFETCH_SANITIZE)
  cmake_path(GET PROJECT_BINARY_DIR FILENAME build)
  set(test_prefix ${build}.)
endif()

# fairfetch_tests(NAME LIBRARY...) builds the current folder's sources as NAME_tests, labelled NAME.
function(fairfetch_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources} ${PROJECT_SOURCE_DIR}/tests/check_invariants.cpp)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE ${ARGN} ff_base GTest::gmock GTest::gtest_main)
  fairfetch_batch(${name}_tests 7)  # With more, one batch would outlast all the others.
  if(name STREQUAL sim)
    set(early COST 20)  # Some are long, so they start early.
  endif()
  if(name STREQUAL faults AND FAIRFETCH_SANITIZE STREQUAL thread)
    # A drill then keeps 16 cores busy, and ./dev counts three as two. Unless such a test starts
    # first, CTest finds no room for it until all others have ended.
    set(wide PROCESSORS 10 COST 40)
  endif()
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST TEST_PREFIX "${test_prefix}"
    PROPERTIES LABELS ${name} ${early} ${wide})
  file(CONFIGURE OUTPUT label_timed.cmake @ONLY CONTENT [[
    include("@PROJECT_SOURCE_DIR@/cmake/label_timed.cmake")
    label_timed("@CMAKE_CURRENT_SOURCE_DIR@" "@test_prefix@" "${@name@_tests_TESTS}")]])
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
    ${CMAKE_CURRENT_BINARY_DIR}/label_timed.cmake)
endfunction()

file(GLOB lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list ${lists})
  cmake_path(GET list PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
