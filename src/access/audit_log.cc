#include "access/audit_log.h"

#include <absl/strings/numbers.h>

#include <boost/json.hpp>
#include <ranges>

#include "base/error.h"

namespace tidecp::access {
namespace {

namespace json = boost::json;

constexpr uint64_t kFiles = 16;  // A full series has about so many.
constexpr size_t kReadBytes = size_t{1} << 20;
constexpr std::string_view kOpening = R"({"id":")";
constexpr size_t kTimeDigits = 11;
constexpr uint64_t kCounts = 1'000'000'000;

// A client's bytes need not be UTF-8, and a line that did not parse would hide its request.
std::string in_ascii(std::string_view text) {
  std::string result;
  for (const char c : text) {
    const auto byte = static_cast<uint8_t>(c);
    byte < 0x80 ? result += c : result += fmt::format("%{:02X}", byte);
  }
  return result;
}

std::optional<uint64_t> time_of(std::string_view line) {
  uint64_t time = 0;
  if (!line.starts_with(kOpening)) return std::nullopt;
  const std::string digits(line.substr(kOpening.size(), kTimeDigits));
  return absl::SimpleAtoi(digits, &time) ? std::optional(time) : std::nullopt;
}

// A crash may have torn the last line of a file.
bool is_whole_and_of(std::string_view line, const std::string& who) {
  boost::system::error_code error;
  const json::value entry = json::parse(line, error);
  const json::value* name = error ? nullptr : entry.as_object().if_contains("who");
  return name != nullptr && (who.empty() || *name == json::string(who));
}

}  // namespace

std::string_view id_of(std::string_view line) {
  line.remove_prefix(kOpening.size());
  return line.substr(0, line.find('"'));
}

void Selection::trim(Lines& lines) const {
  while (lines.size() > limit) lines.erase(std::prev(lines.end()));
}

class AuditLog::Turn {
 public:
  explicit Turn(AuditLog& log) : log_(log) {
    log.turn_ended_->wait_until(kNever, [&] { return !log.is_in_use_; });
    log.is_in_use_ = true;
  }
  Turn(const Turn&) = delete;
  ~Turn() {
    log_.is_in_use_ = false;
    log_.turn_ended_->notify();
  }

 private:
  AuditLog& log_;
};

AuditLog::AuditLog(Env& env, NodeId self, std::string_view series, uint64_t most_bytes)
    : env_(env),
      self_(self),
      series_(series),
      most_bytes_(most_bytes),
      turn_ended_(env.make_signal()) {}

std::map<uint64_t, std::string> AuditLog::files() const {
  const std::string prefix = fmt::format("audit-{}-", series_);
  std::map<uint64_t, std::string> numbered;
  for (const std::string& name : env_.disk().list()) {
    uint64_t number = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &number))
      numbered[number] = name;
  }
  return numbered;
}

void AuditLog::start_file() {
  Disk& disk = env_.disk();
  const auto older = files();
  uint64_t bytes = most_bytes_ / kFiles;
  for (const auto& [number, name] : older | std::views::reverse) {
    bytes += disk.open_vital(name)->size();
    if (bytes <= most_bytes_) continue;
    disk.remove(name);
    times_.erase(name);
  }
  const uint64_t number = older.empty() ? 1 : older.rbegin()->first + 1;
  const auto file = disk.open_vital(fmt::format("audit-{}-{}", series_, number));
  disk.sync_names();
  newest_ = file;
  newest_bytes_ = 0;
  count_ = number * kCounts / 1000 % kCounts;  // A restart within a second then repeats no id.
}

std::string AuditLog::line_of(const Request& request) {
  const int64_t time = std::max<int64_t>(env_.wall_seconds(), 0);
  json::object entry{
      {"id", fmt::format("{:0{}}-{:04}-{:.1}{:09}", time, kTimeDigits, self_, series_, count_++)},
      {"time", time},
      {"node", self_},
      {"who", request.who},
      {"method", request.method},
      {"target", in_ascii(request.target)}};
  if (!request.body.empty()) {
    entry["body"] = in_ascii(std::string_view(request.body).substr(0, kMostBodyBytes));
    entry["body_bytes"] = request.body.size();
  }
  if (!request.error.empty()) entry["error"] = in_ascii(request.error);
  return json::serialize(entry) + "\n";
}

// A file is never continued after a restart or a failed write, since its last line may be torn.
void AuditLog::append(const Request& request, bool sync) {
  const Turn turn(*this);
  if (!newest_ || newest_bytes_ >= most_bytes_ / kFiles) start_file();
  const std::string line = line_of(request);
  const std::shared_ptr<File> file = std::exchange(newest_, nullptr);
  file->write(newest_bytes_, line);
  if (sync) file->sync();
  newest_ = file;
  newest_bytes_ += line.size();
}

void AuditLog::select(const Selection& selection, Lines& lines) {
  const uint64_t from =
      std::max(selection.from, time_of(std::string(kOpening) + selection.after).value_or(0));
  std::vector<std::pair<std::string, std::shared_ptr<File>>> opened;
  {
    const Turn turn(*this);
    for (const auto& [number, name] : files())
      opened.emplace_back(name, env_.disk().open_vital(name));
  }
  for (const auto& [name, file] : opened) {
    const uint64_t to =
        lines.size() < selection.limit ? selection.to : *time_of(*lines.rbegin()) + 1;
    const auto known = times_.find(name);
    if (known != times_.end() && (known->second.last < from || known->second.first >= to)) continue;
    const Times times = scan(*file, selection, lines);
    if (name != opened.back().first) times_[name] = times;
  }
}

AuditLog::Times AuditLog::scan(File& file, const Selection& selection, Lines& lines) {
  Times times;
  const auto consider = [&](std::string_view line) {
    const std::optional<uint64_t> time = time_of(line);
    if (!time) return;
    times = {std::min(times.first, *time), std::max(times.last, *time)};
    if (*time < selection.from || *time >= selection.to || id_of(line) <= selection.after) return;
    if (lines.size() >= selection.limit && line > *lines.rbegin()) return;
    if (is_whole_and_of(line, selection.who)) lines.emplace(line);
    selection.trim(lines);
  };
  Bytes text;
  for (uint64_t offset = 0, size = file.size(); offset < size; offset += kReadBytes) {
    text += file.read(offset, kReadBytes);
    env_.unlocked([&] {
      size_t start = 0;
      for (size_t end = 0; (end = text.find('\n', start)) != Bytes::npos; start = end + 1)
        consider(std::string_view(text).substr(start, end - start));
      text.erase(0, start);
    });
  }
  return times;
}

}  // namespace tidecp::access
