#include "access/audit_log.h"

#include <absl/strings/ascii.h>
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

// No name has a character that JSON escapes, and it comes before anything that a client wrote.
std::string writer_of(std::string_view line) {
  constexpr std::string_view kField = R"("who":")";
  line.remove_prefix(std::min(line.find(kField), line.size()));
  line.remove_prefix(std::min(kField.size(), line.size()));
  return std::string(line.substr(0, line.find('"')));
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

bool Selection::trim(Lines& lines) const {
  size_t count = 0;
  size_t bytes = 0;
  auto end = lines.begin();
  for (; count < limit && (most_bytes.value == 0 || bytes < most_bytes.value); ++count, ++end) {
    if (end == lines.end()) return false;
    bytes += end->size();
  }
  lines.erase(end, lines.end());
  return true;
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

// What each name has beyond its fair share of three quarters of the limit.
AuditLog::BytesByName AuditLog::excess() {
  BytesByName all;
  for (const auto& [number, name] : files()) {
    if (!writers_.contains(name)) {
      BytesByName own;
      for_each_line(*env_.disk().open_vital(name),
                    [&](std::string_view line) { own[writer_of(line)] += line.size() + 1; });
      writers_[name] = std::move(own);
    }
    for (const auto& [who, bytes] : writers_[name]) all[who] += bytes;
  }
  std::vector<uint64_t*> ascending;
  for (uint64_t& bytes : std::views::values(all)) ascending.push_back(&bytes);
  std::ranges::stable_sort(ascending, {}, [](const uint64_t* bytes) { return *bytes; });
  uint64_t room = most_bytes_ / 4 * 3;
  for (size_t i = 0; i < ascending.size(); ++i) {
    const uint64_t share = std::min(*ascending[i], room / (ascending.size() - i));
    *ascending[i] -= share;
    room -= share;
  }
  return all;
}

// Joins some files into the last of them, without their lines that are in excess. A crash may leave
// a line in two files, which a selection gives once.
void AuditLog::thin(std::span<const std::string> names, BytesByName& excess) {
  Disk& disk = env_.disk();
  const std::string draft_name = fmt::format("audit-{}-draft", series_);
  const auto draft = disk.open_vital(draft_name);
  draft->truncate(0);
  BytesByName writers;
  Bytes kept;
  const auto sift = [&](std::string_view line) {
    const std::string who = writer_of(line);
    if (uint64_t& over = excess[who]; over > 0) {
      over -= std::min(over, line.size() + 1);
      return;
    }
    kept.append(line) += '\n';
    writers[who] += line.size() + 1;
  };
  for (const std::string& name : names) {
    for_each_line(*disk.open_vital(name), sift,
                  [&] { draft->write(draft->size(), std::exchange(kept, {})); });
  }
  draft->sync();
  disk.rename(draft_name, names.back());
  for (const std::string& name : names) {
    times_.erase(name);
    writers_.erase(name);
  }
  writers_[names.back()] = std::move(writers);
  ++thinnings_;
  disk.sync_names();
  for (const std::string& name : names.first(names.size() - 1)) disk.remove(name);
}

// Leaves room for one more file.
void AuditLog::make_room() {
  const auto size_of = [&](const std::string& name) {
    return env_.disk().open_vital(name)->size();
  };
  const uint64_t file_bytes = most_bytes_ / kFiles;
  uint64_t bytes = file_bytes;
  for (const auto& [number, name] : files()) bytes += size_of(name);
  if (bytes <= most_bytes_) return;
  BytesByName over = excess();
  std::vector<std::string> joined;  // A small file joins the next, so that they stay few.
  for (const auto& [number, name] : files()) {
    if (bytes <= most_bytes_) return;
    joined.push_back(name);
    if (std::ranges::any_of(writers_[name], [&](const auto& it) { return over[it.first] > 0; })) {
      for (const std::string& part : joined) bytes -= size_of(part);
      thin(joined, over);
      bytes += size_of(name);
    }
    joined.assign(size_of(name) < file_bytes / 2 ? 1 : 0, name);
  }
}

void AuditLog::trim() {
  const Turn turn(*this);
  if (!newest_) make_room();
}

// A file's room is set aside, so that a disk which fills does not stop the requests at once.
void AuditLog::start_file() {
  Disk& disk = env_.disk();
  newest_ = nullptr;
  make_room();
  const auto older = files();
  if (!older.empty()) {
    const auto last = disk.open_vital(older.rbegin()->second);
    last->truncate(last->size());
  }
  // An empty file is used again, or a full disk would get one for each request.
  const uint64_t number =
      older.empty()
          ? 1
          : older.rbegin()->first + (disk.open_vital(older.rbegin()->second)->size() > 0 ? 1 : 0);
  const std::string name = fmt::format("audit-{}-{}", series_, number);
  const auto file = disk.open_vital(name);
  writers_.erase(name);
  file->reserve(std::min(most_bytes_ / kFiles, disk.free_bytes() / 2));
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
    std::string body = request.body;
    if (body.size() > kMostBodyBytes)
      absl::RemoveExtraAsciiWhitespace(&body);  // It would hide the rest.
    entry["body"] = in_ascii(std::string_view(body).substr(0, kMostBodyBytes));
    entry["body_bytes"] = request.body.size() + request.further_body_bytes;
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
  try {
    file->write(newest_bytes_, line);
  } catch (const Error& error) {
    if (error.code() == Code::kFull) file->truncate(newest_bytes_);  // A retry needs that room.
    throw;
  }
  if (sync) file->sync();
  newest_ = file;
  newest_bytes_ += line.size();
}

void AuditLog::select(const Selection& selection, Lines& lines) {
  const uint64_t from =
      std::max(selection.from, time_of(std::string(kOpening) + selection.after).value_or(0));
  std::vector<std::pair<std::string, std::shared_ptr<File>>> opened;
  uint64_t thinnings = 0;
  {
    const Turn turn(*this);
    thinnings = thinnings_;
    for (const auto& [number, name] : files())
      opened.emplace_back(name, env_.disk().open_vital(name));
  }
  for (const auto& [name, file] : opened) {
    const uint64_t to =
        selection.trim(lines) && !lines.empty() ? *time_of(*lines.rbegin()) + 1 : selection.to;
    const auto known = times_.find(name);
    if (known != times_.end() && (known->second.last < from || known->second.first >= to)) continue;
    const Times times = scan(*file, selection, lines);
    if (name != opened.back().first && thinnings == thinnings_) times_[name] = times;
  }
}

AuditLog::Times AuditLog::scan(File& file, const Selection& selection, Lines& lines) {
  Times times;
  bool is_full = selection.trim(lines);
  const auto consider = [&](std::string_view line) {
    const std::optional<uint64_t> time = time_of(line);
    if (!time) return;
    times = {std::min(times.first, *time), std::max(times.last, *time)};
    if (*time < selection.from || *time >= selection.to || id_of(line) <= selection.after) return;
    if (is_full && (lines.empty() || line > *lines.rbegin())) return;
    if (!is_whole_and_of(line, selection.who)) return;
    lines.emplace(line);
    is_full = selection.trim(lines);
  };
  for_each_line(file, consider);
  return times;
}

// `visit` runs without the lock. A torn last line is left out.
void AuditLog::for_each_line(File& file, absl::FunctionRef<void(std::string_view)> visit,
                             absl::FunctionRef<void()> after_piece) {
  Bytes text;
  for (uint64_t offset = 0, size = file.size(); offset < size; offset += kReadBytes) {
    text += file.read(offset, kReadBytes);
    env_.unlocked([&] {
      size_t start = 0;
      for (size_t end = 0; (end = text.find('\n', start)) != Bytes::npos; start = end + 1)
        visit(std::string_view(text).substr(start, end - start));
      text.erase(0, start);
    });
    after_piece();
  }
}

}  // namespace tidecp::access
