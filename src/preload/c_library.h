// The C library itself, whatever else the program has loaded.
#pragma once

namespace ff::paging {

void* c_library_symbol(const char* name);

template <typename Function>
const void* address_of(Function* function) {
  return reinterpret_cast<const void*>(function);
}

// Makes every name of one of its functions lead to the replacement, also for those who look in the
// C library first: a plug-in loaded with RTLD_DEEPBIND, or dlsym on its handle, as in Python's
// ctypes.
void redirect_c_library(const void* function, const void* replacement);

}  // namespace ff::paging
