#include "networks/maxmind.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <maxminddb.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <span>

#include "base/error.h"
#include "flows/address.h"
#include "flows/number.h"
#include "flows/text.h"
#include "networks/text.h"

namespace tidecp::networks {
namespace {

using Path = std::array<const char*, 3>;

// The first of each list is MaxMind's own. The others are those of its ISP files and of IPinfo.
constexpr std::array<Path, 3> kAsn = {
    {{"autonomous_system_number"}, {"traits", "autonomous_system_number"}, {"asn"}}};
constexpr std::array<Path, 3> kOrganisation = {{{"autonomous_system_organization"},
                                                {"traits", "autonomous_system_organization"},
                                                {"as_name"}}};
constexpr std::array<Path, 4> kCountry = {
    {{"country", "iso_code"}, {"registered_country", "iso_code"}, {"country_code"}, {"country"}}};

// A number as its digits. Empty if the record has none of those fields.
std::string text_at(MMDB_entry_s record, std::span<const Path> paths) {
  for (const Path& path : paths) {
    MMDB_entry_data_s value{};
    if (MMDB_aget_value(&record, &value, path.data()) != MMDB_SUCCESS || !value.has_data) continue;
    if (value.type == MMDB_DATA_TYPE_UINT16) return std::to_string(value.uint16);
    if (value.type == MMDB_DATA_TYPE_UINT32) return std::to_string(value.uint32);
    if (value.type == MMDB_DATA_TYPE_UINT64) return std::to_string(value.uint64);
    if (value.type != MMDB_DATA_TYPE_UTF8_STRING) continue;
    const std::string_view text(value.utf8_string, value.data_size);
    if (is_printable(text)) return std::string(text);
  }
  return {};
}

}  // namespace

// The library maps its file, and would crash the node if that were overwritten. So it gets a copy.
class MaxMind::Database {
 public:
  explicit Database(const std::filesystem::path& path) {
    const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    const int copy = file < 0 ? -1 : memfd_create("mmdb", MFD_CLOEXEC);
    const absl::Cleanup close_both = [&] {
      for (const int descriptor : {file, copy}) close(descriptor);
    };
    ssize_t sent = copy < 0 ? -1 : 1;
    while (sent > 0) sent = sendfile(copy, file, nullptr, size_t{1} << 30);
    if (sent < 0) throw Error(Code::kInvalid, "cannot read {}: {}", path.native(), strerror(errno));
    const std::string name = fmt::format("/proc/self/fd/{}", copy);
    if (const int status = MMDB_open(name.c_str(), MMDB_MODE_MMAP, &mmdb_);
        status != MMDB_SUCCESS) {
      throw Error(Code::kInvalid, "{} is no MaxMind database: {}", path.native(),
                  MMDB_strerror(status));
    }
  }
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database() { MMDB_close(&mmdb_); }

  void complete(Key address, Origin& origin) const {
    int parse_status = 0;
    int status = 0;
    const MMDB_lookup_result_s found =
        MMDB_lookup_string(&mmdb_, flows::format_address(address).c_str(), &parse_status, &status);
    if (parse_status != 0 || status != MMDB_SUCCESS || !found.found_entry) return;
    if (!origin.asn) {
      const std::string text = text_at(found.entry, kAsn);
      std::string_view digits = text;
      flows::consume(digits, "AS");
      origin.asn = flows::parse_number<uint32_t>(digits);
    }
    if (origin.organisation.empty()) origin.organisation = text_at(found.entry, kOrganisation);
    if (origin.country.empty()) origin.country = text_at(found.entry, kCountry);
  }

 private:
  MMDB_s mmdb_{};
};

MaxMind::MaxMind(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    std::error_code absent;
    files_.push_back(
        {path, std::filesystem::last_write_time(path, absent), std::make_shared<Database>(path)});
  }
}

std::vector<MaxMind::File> MaxMind::current() {
  const std::lock_guard lock(mutex_);
  for (File& file : files_) {
    std::error_code absent;
    const auto changed_at = std::filesystem::last_write_time(file.path, absent);
    if (absent || std::exchange(file.changed_at, changed_at) == changed_at) continue;
    try {
      file.database = std::make_shared<Database>(file.path);
    } catch (const Error& error) {
      spdlog::warn("{}, so its earlier content is still used", error.what());
    }
  }
  return files_;
}

std::vector<Origin> MaxMind::look_up(const std::vector<Key>& addresses) {
  std::vector<Origin> origins(addresses.size());
  for (const File& file : current()) {
    for (size_t i = 0; i < addresses.size(); ++i) file.database->complete(addresses[i], origins[i]);
  }
  return origins;
}

}  // namespace tidecp::networks
