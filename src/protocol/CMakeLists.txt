fairfetch_module(protocol ff_base)
# So that the rules' loops use vector instructions.
set_source_files_properties(step_rules.cpp PROPERTIES
  COMPILE_OPTIONS "-O3;-fno-math-errno;-fno-trapping-math")
