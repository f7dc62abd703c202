# CTest reads this file when it lists the tests, so the labels follow the sources.

# label_timed(FOLDER PREFIX TEST...) gives the label `timed` to the tests that the folder's sources
# mark with a macro of tests/timed.h. Their names begin with the prefix.
function(label_timed folder prefix)
  file(GLOB sources ${folder}/*.cpp)
  foreach(source ${sources})
    file(READ ${source} text)
    string(REGEX MATCHALL "\nTIMED_[A-Z_]+\\([^)]+" marks "${text}")
    foreach(mark ${marks})
      set(tests "${ARGN}")
      if(mark MATCHES "\\((.+),[ \n]*(.+)")
        set(tests ${prefix}${CMAKE_MATCH_1}.${CMAKE_MATCH_2})
      elseif(mark MATCHES "\\((.+)")
        list(FILTER tests INCLUDE REGEX "(^${prefix}|/)${CMAKE_MATCH_1}\\.")
      endif()
      set_tests_properties(${tests} PROPERTIES LABELS timed)
    endforeach()
  endforeach()
endfunction()
