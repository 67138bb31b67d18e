package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.Definitions;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.KeyRole;
import halyard.orders.Revocation;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryPlanTest {
    private static final String FIRST_RANGE = "first_account = 1\nlast_account = 225000";

    private final TestVenue files;
    private final Venue original;
    private final String firstKey;
    private final Definitions journal = new Definitions();
    private final Directory directory = journal.directory();

    DirectoryPlanTest(@TempDir Path root) {
        files = new TestVenue(root);
        original = files.read();
        firstKey = original.firms().get(0).keyDigests().get(0);
        journal(DirectoryPlan.of(original).changesAfter(0));
    }

    @Test
    void aFileThatHasBeenAppliedChangesNothing() {
        assertThat(directory.isInForce()).isTrue();
        assertThat(directory.listings()).hasSize(2400);
        assertThat(plan(original).changes()).isEmpty();
    }

    @Test
    void aFirmHasJustTheRangesOfTheFileAndKeepsThoseThatItLostFromOthers() {
        journal(plan(edited(text -> text.replace(FIRST_RANGE, "accounts = ['2000001-2147483647', '7', '10 - 20']")))
                .changes());

        assertThat(directory.accountsOf(1)).hasToString("7-7,10-20,2000001-2147483647");
        assertThat(IntStream.rangeClosed(0, 22).filter(directory.accountsOf(1)::contains))
                .hasSize(12);
        assertThat(VenueFile.parse(VenueText.of(files.read()), files.file).firms())
                .isEqualTo(files.read().firms());
        assertThatThrownBy(() -> plan(edited(text -> text.replace("first_account = 225001", "first_account = 21"))))
                .hasMessageContaining("account 21 is firm-2's here, but firm-1's in the journal");
    }

    @Test
    void ofTwoPlansThatWereMadeAtOnceNothingOfTheSecondStands() {
        List<DirectoryChange> first = plan(withFirm("alpha", "'3000001'")).changes();
        List<DirectoryChange> second =
                plan(withFirm("alpha", "'4000001', '5000001'")).changes();

        journal(first);
        journal(second);

        assertThat(directory.accountsOf(9)).isEqualTo(AccountRanges.of(3000001, 3000001));
    }

    @Test
    void anOldFileBringsNoKeyBack() {
        journal(plan(edited(text -> text.replace('"' + firstKey + '"', ""))).changes());
        assertThat(directory.validKeys()).hasSize(7);

        assertThatThrownBy(() -> plan(original)).hasMessageContainingAll(", line ", "was removed");
        journal(new DirectoryPlan(original, directory)
                .requireNoOldKeys(true)
                .follow()
                .changes());
        assertThat(directory.validKeys()).hasSize(8);

        journal(List.of(Revocation.of(firstKey)));
        assertThat(directory.validKeys()).hasSize(7);
        assertThatThrownBy(() -> new DirectoryPlan(original, directory).requireNoOldKeys(true))
                .hasMessageContaining("was revoked for good");
    }

    @Test
    void aKeyGetsTheRoleOfItsListAndStaysWithItsFirm() {
        String added = AccessKeys.add(files.file, "firm-2", KeyRole.CLEARING, files.file.resolveSibling("new.key"));
        journal(plan(files.read()).changes());

        assertThat(directory.keyOf(added)).isEqualTo(new DirectoryChange.AddKey(2, added, KeyRole.CLEARING));
        assertThatThrownBy(() ->
                        plan(edited(text -> text.replace('"' + added + '"', "").replace(firstKey, added))))
                .hasMessageContaining("is firm-2's in the journal");
    }

    @Test
    void aRevocationThatOnlyTheFileHasIsShown() {
        AccessKeys.revoke(files.file, firstKey);

        assertThat(plan(files.read()).inWords())
                .containsExactly(new EditText("key_revoked", "", "key=" + firstKey.substring(0, 16)));
    }

    @Test
    void aKeyFromAnOldFileDoesNotBringARemovedFirmBack() {
        Venue withIt = withFirm("alpha", "'3000001'");
        journal(plan(withIt).changes());
        journal(plan(original).changes());

        assertThatThrownBy(() -> new DirectoryPlan(withIt, directory)
                        .addKey(withIt.firms().get(8), Firm.digestOf("k"), KeyRole.TRADING))
                .hasMessageContaining("alpha was removed");

        journal(plan(withIt).changes());
        assertThat(directory.accountsOf(9)).hasToString("3000001-3000001");
    }

    @Test
    void itBeginsWithWhatEarlierReleasesJournaled() {
        var old = new Definitions();
        var zinc = new Setting.Listing(2402, "ZINC", "0.5", "1");
        old.add(new Setting.Accounts(9, "gone", 3000001, 3000100));
        old.add(new Setting.Accounts(8, "firm-8", 1575001, 1900000));
        old.add(zinc);

        Directory begun =
                DirectoryPlan.completing(original, List.of(old), shard -> 5, 3).result();

        assertThat(begun.listingOf("zinc")).isEqualTo(zinc);
        assertThat(begun.listingOf(5)).isNull();
        assertThat(begun.firmOf(3000001)).isEqualTo(9);
        assertThat(begun.accountsOf(9)).isEqualTo(AccountRanges.NONE);
        assertThat(begun.accountsOf(8)).hasToString("1575001-1800000");
        assertThat(begun.isCompleteIn(3)).isTrue();
    }

    @Test
    void itHoldsEveryFirmThatThereCanBe() {
        String tables = IntStream.rangeClosed(9, SessionKey.MAX_FIRM)
                .mapToObj(id -> "\n[[firm]]\nid = %d\nname = '%064d'\naccounts = ['%d']\nkey_digests = ['%s']\n"
                        .formatted(id, id, Integer.MAX_VALUE - 2 * id, Firm.digestOf("key " + id)))
                .collect(Collectors.joining());
        List<DirectoryChange> changes = plan(edited(text -> text + tables)).changes();

        journal(changes);

        assertThat(directory.validKeys()).hasSize(SessionKey.MAX_FIRM);
        assertThat(changes).allMatch(change -> Setting.encode(List.of(change)).length <= Action.MAX_ENCODED_LENGTH);
    }

    private DirectoryPlan plan(Venue venue) {
        return new DirectoryPlan(venue, directory).requireNoOldKeys(false).follow();
    }

    private Venue edited(UnaryOperator<String> edit) {
        files.edit(edit);
        return files.read();
    }

    private Venue withFirm(String name, String accounts) {
        String table = "\n[[firm]]\nid = 9\nname = '%s'\naccounts = [%s]\nkey_digests = []".formatted(name, accounts);
        return VenueFile.parse(VenueText.of(original) + table, files.file);
    }

    private void journal(List<? extends Setting> settings) {
        var bytes = new UnsafeBuffer(Setting.encode(settings));
        Setting.readAll(new ByteReader().wrap(bytes, 0, bytes.capacity()))
                .forEach(setting -> journal.add((Setting.Definition) setting));
    }
}
