#include "tools/ingest/files.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "tools/ingest/parsing.h"

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;

class Finder {
 public:
  void visit(const std::string& path, bool in_folder) {
    struct stat status {};
    int result = path == "-" ? fstat(STDIN_FILENO, &status) : lstat(path.c_str(), &status);
    const bool is_link = result == 0 && S_ISLNK(status.st_mode);
    if (is_link) result = stat(path.c_str(), &status);
    if (result != 0) {
      // Rotation may take a file away between the listing and this look.
      if (!in_folder || errno != ENOENT) fail(path, {errno, std::generic_category()});
      return;
    }
    const FileId id = FileId::of(status);
    if (!seen_.insert(id).second) return;
    if (S_ISDIR(status.st_mode)) {
      visit_folder(path);
    } else if (S_ISREG(status.st_mode) || !in_folder) {
      found.push_back({path, in_folder, id, Stamp::of(status), S_ISREG(status.st_mode)});
      std::error_code ignored;
      if (is_link) found.back().target = fs::canonical(path, ignored);
    }
  }

  std::vector<Found> found;

 private:
  void visit_folder(const std::string& path) {
    std::set<std::string> children;
    std::error_code error;
    for (fs::directory_iterator child(path, error), end; child != end; child.increment(error)) {
      if (!child->path().filename().string().starts_with('.')) children.insert(child->path());
    }
    if (error) fail(path, error);
    for (const std::string& child : children) visit(child, true);
  }

  void fail(const std::string& path, std::error_code error) {
    found.push_back({.path = path, .fault = error.message()});
  }

  std::set<FileId> seen_;
};

// The name without a last part that is a date, or a number after a dot.
std::string_view without_number(std::string_view name) {
  const size_t start = name.find_first_of(".-_", name.find_last_not_of("0123456789.-_:T") + 1);
  if (start == 0 || start == name.npos) return name;
  const auto digits = std::ranges::count_if(name.substr(start), absl::ascii_isdigit);
  if (digits >= 6) return name.substr(0, start);
  const size_t dot = name.find_last_not_of("0123456789");
  return dot + 1 < name.size() && name[dot] == '.' ? name.substr(0, dot) : name;
}

}  // namespace

Stamp Stamp::of(const struct stat& status) {
  const auto since_epoch =
      std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
  return {static_cast<uint64_t>(status.st_size),
          std::chrono::system_clock::time_point(since_epoch)};
}

std::vector<Found> find_files(std::span<const std::string> paths) {
  Finder finder;
  for (const std::string& path : paths) finder.visit(path, false);
  return std::move(finder.found);
}

std::optional<Found> find_file(const std::string& path) {
  struct stat status {};
  if ((path == "-" ? fstat(STDIN_FILENO, &status) : stat(path.c_str(), &status)) != 0) return {};
  if (S_ISDIR(status.st_mode)) return {};
  return Found{path, false, FileId::of(status), Stamp::of(status), S_ISREG(status.st_mode)};
}

std::vector<std::string> paths_beside(const std::string& path) {
  const fs::path folder = fs::path(path).parent_path();
  std::vector<std::string> paths;
  std::error_code error;
  for (fs::directory_iterator other(folder.empty() ? "." : folder, error), end; other != end;
       other.increment(error)) {
    paths.push_back(folder / other->path().filename());
  }
  return paths;
}

std::string plain_path(const std::string& path) {
  return fs::path(path).parent_path() / fs::path(path).filename();
}

std::string log_of(const std::string& path) {
  fs::path name = fs::path(path).filename();
  if (name.extension() == ".gz") name = name.stem();
  std::string log(name.extension() == ".old" ? name.stem().native()
                                             : without_number(name.native()));
  if (log == name.native()) {
    log = fmt::format("{}{}", without_number(name.stem().native()), name.extension().native());
  }
  return fs::path(path).parent_path() / log;
}

bool is_other_zeek_log(std::string_view path) {
  constexpr std::string_view kOthers =
      " analyzer analyzer_debug broker capture_loss cluster config conn-summary dce_rpc dhcp "
      "dnp3 dns dpd files ftp http intel irc kerberos known_certs known_hosts known_modbus "
      "known_services ldap ldap_search loaded_scripts modbus modbus_register_change mysql "
      "netcontrol netcontrol_catch_release netcontrol_drop netcontrol_shunt notice notice_alarm "
      "ntlm ntp ocsp openflow packet_filter pe postgresql print prof quic radius rdp redis "
      "reporter rfb signatures sip smb_cmd smb_files smb_mapping smtp snmp socks software ssh "
      "ssl stats stderr stdout syslog telemetry traceroute tunnel unknown_protocols websocket "
      "weird weird_stats x509 ";
  const std::string name = fs::path(path).filename();
  const std::string stem = name.substr(0, name.find('.'));
  return (contains(name, ".log") || contains(name, ".json")) && !contains(stem, " ") &&
         contains(kOthers, ' ' + stem + ' ');
}

bool is_long_connections(std::string_view path) {
  return repeats_connections(fs::path(path).filename().string());
}

}  // namespace tidecp::ingest
