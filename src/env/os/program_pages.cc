#include "env/os/program_pages.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <span>

namespace tidecp::os {
namespace {

// The loader has then written to pages that are otherwise read-only.
bool has_relocated_text(const dl_phdr_info& object, const ElfW(Phdr) & segment) {
  if (segment.p_type != PT_DYNAMIC) return false;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const std::span entries(reinterpret_cast<const ElfW(Dyn)*>(object.dlpi_addr + segment.p_vaddr),
                          segment.p_memsz / sizeof(ElfW(Dyn)));
  return std::ranges::any_of(entries, [](const ElfW(Dyn) & it) {
    return it.d_tag == DT_TEXTREL || (it.d_tag == DT_FLAGS && (it.d_un.d_val & DF_TEXTREL) != 0);
  });
}

int release_pages_of(dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
  const std::span segments(object->dlpi_phdr, object->dlpi_phnum);
  if (std::ranges::any_of(segments, [&](auto& it) { return has_relocated_text(*object, it); }))
    return 0;
  const uintptr_t page = getpagesize();
  for (const auto& segment : segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    const uintptr_t first = (start + page - 1) / page * page;
    const uintptr_t end = (start + segment.p_filesz) / page * page;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (first < end) madvise(reinterpret_cast<void*>(first), end - first, MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void release_program_pages() { dl_iterate_phdr(release_pages_of, nullptr); }

}  // namespace tidecp::os
