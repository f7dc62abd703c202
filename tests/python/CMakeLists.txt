# Python, the examples and `fairfetch run`, as their users meet them.
file(GLOB unlisted CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)

set(python /usr/bin/python3)
set(label python)
set(environment FAIRFETCH_PREFIX=${PROJECT_BINARY_DIR} PYTHONPATH=${PROJECT_SOURCE_DIR}/python)

# add_pytest(NAME LABELS OPTION...) runs `python` in `environment`.
function(add_pytest name labels)
  set(name ${test_prefix}${name})
  add_test(NAME ${name} ${only_on_request} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    COMMAND ${python} -B -m pytest -q -p no:cacheprovider ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS "${labels}" ENVIRONMENT "${environment}"
    COST 30)  # Long, so they start first.
endfunction()

# python_test(NAME FILE OPTION...) runs those of the file's tests that the options select. If only
# some of the file's tests are timed, these run together in a process of their own.
function(python_test name file)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(READ ${file} text)
  string(REGEX REPLACE "^test_(.*)\\.py$" "${label}.\\1.timed" timed ${file})
  if(text MATCHES "\npytestmark = [^\n]*mark\\.timed")
    add_pytest(${label}.${name} "${label};timed" ${file} ${ARGN})
  else()
    add_pytest(${label}.${name} ${label} ${file} -m "not timed" ${ARGN})
    if(text MATCHES "mark\\.timed" AND NOT TEST ${test_prefix}${timed})
      add_pytest(${timed} "${label};timed" ${file} -m timed)
    endif()
  endif()
  list(REMOVE_ITEM unlisted ${file})
  set(unlisted ${unlisted} PARENT_SCOPE)
endfunction()

# whole_files(PATTERN) adds each file that matches and has not been added.
function(whole_files pattern)
  list(FILTER unlisted INCLUDE REGEX "^test_(${pattern})")
  foreach(file ${unlisted})
    string(REGEX REPLACE "^test_(.*)\\.py$" "\\1" name ${file})
    python_test(${name} ${file})
  endforeach()
endfunction()

python_test(run_forks test_run.py -k "calls and fork")
python_test(run_calls test_run.py -k "calls and not fork")
python_test(run_real_programs test_run.py -k real_programs)
python_test(run_memory test_run.py -k memory_may)
python_test(run_processes test_run.py -k processes_may)
python_test(run_command test_run.py
  -k "not (calls or real_programs or memory_may or processes_may)")
python_test(same_result test_same_result.py -k "not (overlap or workers or pages or hold)")
python_test(same_result_pages test_same_result.py -k "(pages or hold) and not (overlap or workers)")
python_test(same_result_moves test_same_result.py -k "workers or (overlap and not fork)")
python_test(same_result_forks test_same_result.py -k "overlap and fork")
python_test(paging_outages test_paging_outages.py)
python_test(run_signals test_run_signals.py)
python_test(troubled_daemons test_troubled_daemons.py)
if(FAIRFETCH_SANITIZE)  # Python can't load a sanitized library.
  return()
endif()

add_subdirectory(open_bugs)
python_test(local_folders test_local_folders.py -k "not minutes")
python_test(slow_fill test_local_folders.py -k minutes)

set(need_frameworks "pyg|torch|fsspec|columns|data_loaders|frameworks")
block()
  list(FILTER unlisted EXCLUDE REGEX "^test_(${need_frameworks})")
  whole_files(".")
endblock()

# These need the environments that `./dev test frameworks` makes, and `ctest -C frameworks`.
set(only_on_request CONFIGURATIONS frameworks)
list(APPEND environment OMP_NUM_THREADS=1 PYTEST_ADDOPTS=--disable-warnings)
set(label frameworks)
set(python ${PROJECT_SOURCE_DIR}/build/frameworks/bin/python)
whole_files(${need_frameworks})
set(label newest_torch)
set(python ${PROJECT_SOURCE_DIR}/build/newest_torch/bin/python)
whole_files("torch|data_loaders")
