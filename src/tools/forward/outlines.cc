#include "tools/forward/outlines.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <fstream>

#include "tools/forward/policy.h"
#include "tools/forward/words.h"

namespace tidecp::forward {

namespace json = boost::json;

Outlines::Outlines(std::filesystem::path file) : file_(std::move(file)) {
  std::ifstream text(file_);
  lines_ = std::count(std::istreambuf_iterator<char>(text), {}, '\n');
  try {
    std::filesystem::create_directories(file_.parent_path());
    os::try_lock(
        lock_.emplace(open(file_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), file_.native()));
  } catch (const std::exception& error) {
    spdlog::debug("{}", error.what());  // The bookmark reports the same.
  }
}

// The newline comes first, in case the line before was cut short.
void Outlines::add(json::object finding) {
  shorten_lists(finding);
  std::ofstream(file_, std::ios::app) << '\n' + json::serialize(finding);
  ++lines_;
}

void Outlines::keep_only(const std::set<uint64_t>& ids) {
  if (lines_ <= 2 * ids.size() + kPolicy.spare_outlines) return;
  const Findings kept = read(file_, ids);
  std::ofstream text(file_);
  for (const auto& [id, finding] : kept) text << '\n' << finding;
  lines_ = kept.size();
}

Outlines::Findings Outlines::read(const std::filesystem::path& file,
                                  const std::set<uint64_t>& ids) {
  Findings found;
  std::ifstream text(file);
  for (std::string line; std::getline(text, line);) {
    boost::system::error_code error;
    json::value finding = json::parse(line, error);
    const json::value* field = finding.find_pointer("/id", error);
    const uint64_t id = field != nullptr ? field->to_number<uint64_t>(error) : 0;
    if (ids.contains(id)) found[id] = std::move(finding.as_object());
  }
  return found;
}

bool Outlines::is_in_use(const std::filesystem::path& file) try {
  return !os::try_lock({open(file.c_str(), O_RDWR | O_CLOEXEC), file.native()});
} catch (const Error&) {
  return false;
}

json::object Outlines::unknown(uint64_t id) {
  json::object finding{{"id", id}, {"kind", "unknown"}, {"reason", ""}};
  for (const char* mode : {"src", "dst", "port"}) finding[mode].emplace_array();
  finding["counts"] = {{"sources", 0}, {"destinations", 0}, {"ports", 0}};
  return finding;
}

}  // namespace tidecp::forward
