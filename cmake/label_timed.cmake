# CTest reads this file when it lists the tests, so the labels follow the sources.

# label_timed(FOLDER TEST...) gives the label `timed` to the tests that the folder's sources mark
# with a macro of tests/timed.h.
function(label_timed folder)
  file(GLOB sources ${folder}/*.cpp)
  foreach(source ${sources})
    file(READ ${source} text)
    string(REGEX MATCHALL "\nTIMED_[A-Z_]+\\([^)]+" marks "${text}")
    foreach(mark ${marks})
      set(tests "${ARGN}")
      if(mark MATCHES "\\((.+),[ \n]*(.+)")
        set(tests ${CMAKE_MATCH_1}.${CMAKE_MATCH_2})
      elseif(mark MATCHES "\\((.+)")
        list(FILTER tests INCLUDE REGEX "(^|/)${CMAKE_MATCH_1}\\.")
      endif()
      set_tests_properties(${tests} PROPERTIES LABELS timed)
    endforeach()
  endforeach()
endfunction()
