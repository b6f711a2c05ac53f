#include "serve/triage_view.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "flows/address.h"

namespace tidecp::serve {
namespace {

// The letters, digits and such marks that the text begins with.
std::string_view word_of(std::string_view text, std::string_view marks = {}) {
  return {text.begin(), std::ranges::find_if(text, [&](char it) {
            return !absl::ascii_isalnum(it) && marks.find(it) == marks.npos;
          })};
}

// Takes the longest address off the start of the text. A port may follow, after a colon or a dot.
std::optional<Key> take_address(std::string_view& text) {
  constexpr size_t kLongestAddress = 45;
  if (!absl::ascii_isxdigit(text.front()) && !text.starts_with("::")) return std::nullopt;
  for (std::string_view word = word_of(text.substr(0, kLongestAddress), ".:");;) {
    if (const std::optional<Key> address = flows::parse_address(word)) {
      text.remove_prefix(word.size());
      return address;
    }
    const size_t mark = word.find_last_of(".:");
    if (mark == word.npos) return std::nullopt;
    word = word.substr(0, mark);
  }
}

// Undoes the escapes of a link, also of one within another, and the brackets that keep an address
// from becoming a link.
std::string plain_text(std::string_view text) {
  std::string plain;
  for (const char letter : text) {
    plain.push_back(letter);
    for (size_t size = plain.size();
         size >= 3 && plain[size - 3] == '%' && absl::ascii_isxdigit(plain[size - 2]) &&
         absl::ascii_isxdigit(plain[size - 1]);
         size = plain.size()) {
      plain.replace(size - 3, 3, absl::HexStringToBytes(plain.substr(size - 2)));
    }
  }
  return absl::StrReplaceAll(plain, {{"[.]", "."}, {"(.)", "."}, {"[:]", ":"}, {"[@]", "@"}});
}

}  // namespace

bool names_others(std::string_view text, const SiteScope& scope, const flows::Sites& sites) {
  const std::string plain = plain_text(text);
  bool follows_address = false;  // In the same word, as after a port or a prefix's length.
  for (std::string_view rest = plain; !rest.empty();) {
    if (rest.front() == '@') {
      rest.remove_prefix(1);
      const std::string_view site = word_of(rest, ".-_");
      const std::string_view bare = site.substr(0, site.find_last_not_of(".-_") + 1);
      const bool is_site = follows_address || sites.has(site) || sites.has(bare);
      if (is_site && !scope.has_site(site) && !scope.has_site(bare)) return true;
      follows_address = false;
    } else if (const std::optional<Key> address = take_address(rest)) {
      if (!rest.starts_with('@') && scope.is_foreign(*address)) return true;
      follows_address = true;
    } else {
      follows_address &= !absl::ascii_isspace(rest.front());
      rest.remove_prefix(std::max<size_t>(word_of(rest).size(), 1));
    }
  }
  return false;
}

TriageView::TriageView(Shared<findings::Triage> triage, const Services& services,
                       flows::Sites sites, const SiteScope* scope)
    : triage_(std::move(triage)),
      latest_(services.findings.latest()),
      tokens_(services.access.known_tokens().named),
      networks_(services.networks),
      sites_(std::move(sites)),
      scope_(scope) {}

// A node that cannot read the table shows one alert too many.
bool TriageView::is_all_of(const Names& sites, uint64_t id) const try {
  const findings::Revision* revision = latest_->history().find(id);
  if (revision == nullptr) return false;
  auto author = authors_.find(sites);
  if (author == authors_.end())
    author = authors_.try_emplace(sites, sites, networks_.host_sets(sites_)).first;
  const std::optional<FindingView> view = view_of(revision->finding, &author->second);
  return view && !view->is_shared;
} catch (const Error& error) {
  if (error.code() != Code::kUnavailable) throw;
  return false;
}

findings::Status TriageView::status_of(const findings::Subject& key, uint64_t id) const {
  const findings::Case& stored = triage_->of(key);
  const Names& sites = stored.sites.status;
  if (sites.empty() || (scope_ != nullptr && std::ranges::includes(sites, scope_->names())))
    return stored.status;
  const bool is_stranger = scope_ != nullptr && !findings::share_a_site(sites, scope_->names());
  return !is_stranger && is_all_of(sites, id) ? stored.status : findings::Status::kNew;
}

bool TriageView::is_shared(const FindingView& view) const {
  const uint64_t id = view.finding.id;
  return scope_ != nullptr && (view.is_shared || (latest_->history().find(id) != nullptr &&
                                                  !is_all_of(scope_->names(), id)));
}

const Names& TriageView::sites_of(const std::string& token) const {
  static const Names kNone;
  const auto found = tokens_->find(token);
  return found == tokens_->end() ? kNone : found->second.sites;
}

// A finding may once have been shared, or another site's, so each part goes by who wrote it. Parts
// from before protocol 9 go by the present token of that name.
findings::Case TriageView::case_of(const FindingView& view) const {
  const findings::Case& stored = triage_->of(view.case_key);
  findings::Case seen{status_of(view.case_key, view.finding.id)};
  if ((stored.notes.empty() && stored.owner.empty()) || is_shared(view)) return seen;
  const auto is_stranger = [&](const Names& sites) {
    return !sites.empty() && !findings::share_a_site(sites, scope_->names());
  };
  const auto sees = [&](const std::string& text, const Names& sites) {
    if (scope_ == nullptr || (!sites.empty() && std::ranges::includes(scope_->names(), sites)))
      return true;
    return !is_stranger(sites) && !names_others(text, *scope_, sites_);
  };
  if (sees(stored.owner, stored.sites.owner.empty() ? sites_of(stored.owner) : stored.sites.owner))
    seen.owner = stored.owner;
  for (uint64_t place = 0; const findings::Note& note : stored.notes) {
    const auto sites = stored.sites.notes.find(place++);
    if (sees(note.text, sites != stored.sites.notes.end() ? sites->second : sites_of(note.author)))
      seen.notes.push_back(note);
  }
  return seen;
}

}  // namespace tidecp::serve
