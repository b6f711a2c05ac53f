#include "tools/ingest/watch/seams.h"

#include <algorithm>
#include <ranges>

#include "tools/ingest/read/lines.h"
#include "tools/parsers/detect.h"
#include "tools/parsers/syslog.h"
#include "tools/parsers/text.h"

namespace tidecp::ingest {
namespace {

using namespace parsers;  // NOLINT(google-build-using-namespace)

constexpr size_t kRememberedParts = 4;
constexpr std::string_view kEndings = "\r\n";

std::string_view first_line(std::string_view text) {
  return text.substr(0, text.find_first_of(kEndings));
}

// Whether two heads are of the same text. Lines end alike, so the end of one shows nothing.
bool begin_alike(std::string_view earlier, std::string_view later) {
  if (later.starts_with(earlier)) return earlier == later || first_line(earlier) != earlier;
  return earlier.starts_with(later) &&
         std::max(std::ranges::count(later, '\n'), std::ranges::count(later, '\r')) > 1;
}

// A quick test that most rows fail: they have a time of day or an address.
bool may_be_header(std::string_view line) {
  const auto in_number = [](char a, char b) {
    return absl::ascii_isdigit(a) && (b == '.' || b == ':');
  };
  return line.starts_with("#fields") ||
         (!contains(line, "::") && std::ranges::adjacent_find(line, in_number) == line.end());
}

// Whether the next file's `first` line begins with an epoch time as long as that of the row
// `above`, and the `joined` line with a longer one, or with a fraction that holds all of that time.
// Either would pass for a finer time.
bool lengthens_time(std::string_view joined, std::string_view first, std::string_view above) {
  constexpr size_t kEpochDigits = 10;
  const auto digits = [](std::string_view line) {
    return std::min(line.find_first_not_of("0123456789"), line.size());
  };
  const auto has_long_fraction = [&](std::string_view line) {
    line.remove_prefix(digits(line));
    return line.starts_with('.') && digits(line.substr(1)) >= kEpochDigits;
  };
  return digits(above) >= kEpochDigits && digits(first) == digits(above) &&
         (digits(joined) > digits(above) ||
          (has_long_fraction(joined) && !has_long_fraction(above) && !has_long_fraction(first)));
}

// A message's parser ignores what follows its fields, so two that are joined pass for the first.
// A line that was split has a time in only one of its halves, or is split within its headers.
bool are_two_messages(std::string_view rest, std::string_view first, const Options& options) try {
  if (!options.schema.is_flows() || !options.fields.empty()) return false;
  const auto is_whole = [&](std::string_view line) {
    const SyslogLine syslog = SyslogLine::split(trimmed(line));
    if (syslog.time.empty())
      return make_message_format(options)->parse(line).kind == Row::Kind::kEntry;
    return std::ranges::count(trimmed(syslog.rest), ' ') > 1 || is_message(line, options);
  };
  return is_whole(rest) && is_whole(first);
} catch (const Error&) {
  return false;
}

// The number of modes on a line of its own also reads as the last digit of a value. The sizes that
// follow it are no row.
bool has_tensor_header(std::string_view head, const Options& options) try {
  if (options.schema.is_flows()) return false;
  const std::string_view first = first_line(head);
  head.remove_prefix(std::min(head.find_first_not_of(kEndings, first.size()), head.size()));
  const std::string_view second = first_line(head);
  const auto format = make_tns_format(options);
  const auto is_of_header = [&](std::string_view line) {
    return !trimmed(line).empty() && format->parse(line).kind == Row().kind;
  };
  return second != head && is_of_header(first) && is_of_header(second) &&
         absl::ascii_isdigit(trimmed(second).front());
} catch (const Error&) {
  return false;
}

// As when rsync brings a longer copy. The old one may end too early to tell replies from requests.
bool is_replaced(const Watched& file, const Watched& live) try {
  return file.is_rotated && !file.is_lost && live.is_live && live.is_wanted && live.handle &&
         live.stamp.bytes > file.stamp.bytes && live.handle->holds(file.mark);
} catch (const Error&) {
  return false;
}

}  // namespace

std::map<FileId, Edges> Seams::join(std::span<const Watched> files) {
  for (auto& [log, parts] : logs_) {
    for (auto& [key, part] : parts) part.is_there = part.file.awaits_copy = false;
  }
  std::map<Parts::key_type, Stamp> stamps;
  for (const Watched& file : files) {
    stamps[{file.id, file.life}] = file.stamp;
    if (file.head.empty() && !file.is_live) continue;
    Part& part = logs_[file.log][{file.id, file.life}];
    if (part.file.stamp != file.stamp || file.is_lost) part = {};
    part.file = file;
    part.is_there = true;
  }
  std::map<FileId, Edges> edges;
  for (auto log = logs_.begin(); log != logs_.end();) {
    Parts& parts = log->second;
    std::erase_if(parts, [&](const auto& it) {
      const Part& part = it.second;
      // It may have been moved to another folder, where its writer went on.
      const auto moved = stamps.find(it.first);
      const bool is_stale = moved != stamps.end() && moved->second != part.file.stamp;
      return !part.is_there && !part.file.is_lost && (!part.end || part.file.is_live || is_stale);
    });
    const std::vector<Copies> lives = in_order(parts);
    const auto awaits_copy = [](const auto& it) { return it.second.file.awaits_copy; };
    if (std::ranges::any_of(parts, awaits_copy)) {
      // Some text may be missing between any two of them.
      for (const auto& [key, part] : parts) {
        edges[key.first] = {.is_ready = false, .is_cut = true, .awaits_rest = true};
      }
    } else if (lives.size() > 1) {
      join(lives, edges);
    }
    for (const Part* const part : lives.empty() ? Copies() : lives.back()) {
      if (part->is_there && is_replaced(part->file, lives.back().back()->file)) {
        edges[part->file.id].is_replaced = true;
      }
    }

    size_t gone = 0;
    for (const Copies& copies : std::views::reverse(lives)) {
      for (Part* const part : copies) {
        part->file.handle = nullptr;
        if (!part->is_there && ++gone > kRememberedParts) {
          parts.erase(std::pair(part->file.id, part->file.life));
        }
      }
    }
    log = parts.empty() ? logs_.erase(log) : std::next(log);
  }
  return edges;
}

Seams::Part& Seams::longest(const Copies& copies) {
  return **std::ranges::max_element(copies, {}, [](Part* it) { return it->file.head.size(); });
}

// By the time of the last write, since rotations number their files in either direction.
std::vector<Seams::Copies> Seams::in_order(Parts& parts) {
  Copies all;
  for (auto& [key, part] : parts) all.push_back(&part);
  std::ranges::sort(all, [](const Part* a, const Part* b) {
    return std::tie(a->file.is_live, a->file.stamp.written, b->file.path) <
           std::tie(b->file.is_live, b->file.stamp.written, a->file.path);
  });
  std::vector<Copies> lives;
  for (Part* const part : all) {
    const bool is_copy =
        !lives.empty() && begin_alike(longest(lives.back()).file.head, part->file.head);
    (is_copy ? lives.back() : lives.emplace_back()).push_back(part);
  }
  return lives;
}

void Seams::join(const std::vector<Copies>& lives, std::map<FileId, Edges>& edges) const {
  const auto edges_of = [&](const Part* part) -> Edges* {
    return part->is_there && !part->file.is_lost ? &edges[part->file.id] : nullptr;
  };
  End before;
  Copies owners;  // The files whose last line is `before.rest`.
  const auto settle_owners = [&](std::string_view rest, bool is_cut, bool awaits_rest) {
    for (const Part* const owner : owners) {
      Edges* const it = edges_of(owner);
      if (it == nullptr) continue;
      const bool is_whole = !is_cut && owner->end && owner->end->bytes == before.bytes;
      it->is_cut = !is_whole;
      it->awaits_rest = awaits_rest;
      if (is_whole) it->suffix = fmt::format("{}{}", rest, before.ending);
    }
  };
  const auto is_log = [&](const End& end) { return is_sound(end.last_line, end); };
  std::string between;  // The text of the lives since then, if none of them ended the line.

  for (size_t i = 0; i < lives.size(); ++i) {
    Part& part = longest(lives[i]);
    const std::string_view head = part.file.head;
    const std::string_view first = first_line(head);
    Edges own;
    if (i > 0 && !stands_alone(part) && !needs_no_header(first, before)) {
      const std::string line(first_line(fmt::format("{}{}{}", before.rest, between, first)));
      const bool is_split = !before.rest.empty();
      const bool joins = is_split && goes_on(before, first, line);
      const bool is_row = is_sound(first, before) && (before.is_sure || !is_split) && !head.empty();
      const bool has_live = lives.back().back()->file.is_live;
      const bool is_banner = first == first_line(longest(lives[i - 1]).file.head);
      const bool is_torn = is_row ? has_live && is_split && !is_sound(trimmed(before.rest), before)
                                  : (has_live && !is_banner) || is_split;
      own.lead = {.header = before.header, .skips_line = joins || !is_row};
      if (is_split && first == head && (joins || !is_row)) {
        settle_owners({}, true, true);
        between += head;
        for (const Part* const copy : lives[i]) {
          if (Edges* const it = edges_of(copy)) it->lead = own.lead;
        }
        continue;
      }
      if (joins && is_row && std::ranges::any_of(owners, &Watched::has_writer, &Part::file)) {
        own.is_ready = false;  // That writer may finish the line in the file that it has open.
        settle_owners({}, true, true);
      } else if (joins) {
        settle_owners(between + std::string(first), false, false);
        if (is_header(line, options_)) own.lead.header = line;
      } else if (is_torn && first != head && is_log(before) && !starts_with_title(head, options_)) {
        // A sound row is sent, or the log's name would depend on its neighbours.
        own.lead.skips_line = !is_row;
        settle_owners({}, true, false);
        own.fault = "line 1 does not go on from the file before it, so rows may be missing";
      } else {
        own.lead.skips_line = false;
        if (is_split) settle_owners({}, true, false);
        for (const Part* const owner : owners) {
          if (Edges* const it = edges_of(owner)) it->is_cut = !before.is_sure || !between.empty();
        }
      }
    }
    for (const Part* const copy : lives[i]) {
      if (Edges* const it = edges_of(copy)) *it = own;
    }
    between.clear();
    if (i + 1 == lives.size() || stands_alone(longest(lives[i + 1]))) continue;
    before = end_of(lives[i], own.lead.header);
    owners = before.rest.empty() ? Copies() : lives[i];
  }
}

// Whether the next file's `first` line is the rest of the one that is unfinished. `line` has both.
bool Seams::goes_on(const End& before, std::string_view first, std::string_view line) const {
  return before.is_sure && is_sound(line, before) &&
         !lengthens_time(line, first, before.last_line) &&
         !(before.header.empty() && are_two_messages(before.rest, first, options_));
}

// Whether it begins as a log does, so that what came before does not matter.
bool Seams::stands_alone(Part& part) const {
  if (!part.stands_alone) {
    const std::string_view head = part.file.head;
    const std::string_view first = first_line(head);
    const bool is_object = first.starts_with("{") && !first.ends_with(',') && is_sound(first, {});
    part.stands_alone =
        is_object ||
        (first != head && (first == "[" || first == "{" || first.starts_with("#separator") ||
                           is_header(first, options_) || has_tensor_header(head, options_)));
  }
  return *part.stands_alone;
}

// As AWS's default record, after a log in another format.
bool Seams::needs_no_header(std::string_view line, const End& before) const try {
  return !before.header.empty() && !is_sound(line, before) &&
         format_for(line, {}, options_)->parse(line).kind == Row::Kind::kEntry;
} catch (const Error&) {
  return false;
}

// That of the longest copy. `header` is the one that the life began under.
Seams::End Seams::end_of(const Copies& copies, const std::string& header) const {
  for (Part* const part : copies) {
    if (!part->end) part->end = read_end(part->file, header);
  }
  const auto rank = [](const Part* part) {
    return std::pair(part->end->bytes, part->end->is_sure);
  };
  return *(*std::ranges::max_element(copies, {}, rank))->end;
}

Seams::End Seams::read_end(const Watched& file, const std::string& header) const {
  End end{.header = header};
  const auto take = [&](std::string_view text) {
    end.bytes += text.size();
    if (end.last_line.empty() && !contains(text, "\n") && contains(trimmed(text), "\r")) {
      end.ending = '\r';
    }
    const size_t whole = text.rfind(end.ending) + 1;
    if (whole > 0) {
      end.rest += text.substr(0, whole);
      std::string_view last;
      for (std::string_view lines = end.rest; !lines.empty();) {
        const std::string_view line =
            trimmed(without_mark(lines.substr(0, lines.find(end.ending))));
        lines.remove_prefix(std::min(lines.find(end.ending), lines.size() - 1) + 1);
        if (line.empty()) continue;
        last = line;
        if (line != end.header && !starts_json(line) && options_.schema.is_flows() &&
            may_be_header(line) && is_header(line, options_)) {
          end.header = line;
        }
      }
      if (!last.empty()) end.last_line = last;
      end.rest.clear();
    }
    if (end.rest.size() < Lines::kMaxBytes) end.rest += text.substr(whole);
  };
  if (file.is_lost) {
    take(file.head);
    end.rest.clear();
    take(file.mark.tail);
    end.bytes = file.text_bytes;
    end.is_sure = false;
    return end;
  }
  try {
    Input input(file.open());
    input.reach(file.mark);
    for (Bytes text; input.read(text, false); text.clear()) take(text);
    end.is_sure = !input.is_cut_off();
  } catch (const Error&) {
    end.is_sure = false;  // Its reader meets the same fault, and reports it.
  }
  return end;
}

// Whether the line can be read, and has a time like that of the row before. An epoch time that has
// lost digits, or gained some, is still a number.
bool Seams::is_sound(std::string_view line, const End& before) const try {
  const auto parse = [&](std::string_view text) {
    return format_for(text, before.header, options_)->parse(text);
  };
  const Row row = parse(line);
  if (row.kind != Row::Kind::kEntry) return row.kind != Row::Kind::kBroken;
  const uint64_t last = parse(before.last_line).seconds;
  return last < 1'000'000'000 || (row.seconds > last - last / 4 && row.seconds < last + last / 4);
} catch (const Error&) {
  return true;  // The flags are at fault, as the file's reader reports.
}

}  // namespace tidecp::ingest
