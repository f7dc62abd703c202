#include "preload/c_library.h"

#include <gnu/lib-names.h>
#include <link.h>

#include <span>

#include "base/error.h"
#include "base/types.h"
#include "preload/next.h"

namespace ff::paging {
namespace {

void* handle() {
  static void* const library = ::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
  return library;
}

std::uintptr_t table_of(const link_map& library, int tag) {
  const Elf64_Dyn* entry = library.l_ld;
  while (entry->d_tag != tag) ++entry;
  return entry->d_un.d_ptr;
}

int protection_at(const link_map& library, std::uintptr_t address) {
  const Elf64_Phdr* segments = nullptr;
  const int count =
      check_system(::dlinfo(handle(), RTLD_DI_PHDR, static_cast<void*>(&segments)), "dlinfo");
  for (const Elf64_Phdr& segment : std::span(segments, count)) {
    if (segment.p_type == PT_LOAD && address - library.l_addr - segment.p_vaddr < segment.p_memsz) {
      return PROT_READ | ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0) |
             ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0);
    }
  }
  fail(FF_INTERNAL, "the C library's symbols are in none of its segments");
}

}  // namespace

void* c_library_symbol(const char* name) { return ::dlsym(handle(), name); }

void redirect_c_library(const void* function, const void* replacement) {
  const link_map* library = nullptr;
  check_system(::dlinfo(handle(), RTLD_DI_LINKMAP, static_cast<void*>(&library)), "dlinfo");
  // The names follow the symbols.
  const std::uintptr_t first = table_of(*library, DT_SYMTAB);
  const std::size_t count = (table_of(*library, DT_STRTAB) - first) / sizeof(Elf64_Sym);
  const int protection = protection_at(*library, first);
  for (Elf64_Sym& symbol : std::span(reinterpret_cast<Elf64_Sym*>(first), count)) {
    if (library->l_addr + symbol.st_value != reinterpret_cast<std::uintptr_t>(function)) continue;
    auto* page = reinterpret_cast<void*>(reinterpret_cast<std::uintptr_t>(&symbol.st_value) /
                                         kBlockBytes * kBlockBytes);
    check_system(::mprotect(page, kBlockBytes, protection | PROT_WRITE), "mprotect");
    symbol.st_value = reinterpret_cast<std::uintptr_t>(replacement) - library->l_addr;
    ::mprotect(page, kBlockBytes, protection);
  }
}

}  // namespace ff::paging
