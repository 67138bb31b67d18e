package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;

class LayersTest {
    private static final Path ROOT = Path.of(System.getProperty("halyard.root"));

    @Test
    void onlyTheLabAndTheFrontDoorDependOnTheLab() throws Exception {
        List<String> lab = new ArrayList<>();
        List<String> product = new ArrayList<>();
        for (String module : select(ROOT, "/project/modules/module")) {
            if (module.startsWith("modules/lab/")) {
                lab.addAll(select(ROOT.resolve(module), "/project/artifactId"));
            } else if (!module.equals("modules/cli")) {
                product.add(module);
            }
        }

        assertThat(lab).contains("halyard-load");
        assertThat(product)
                .contains("modules/ops/node")
                .allSatisfy(
                        module -> assertThat(select(ROOT.resolve(module), "//dependency[not(scope='test')]/artifactId"))
                                .as(module)
                                .doesNotContainAnyElementsOf(lab));
    }

    private static List<String> select(Path module, String expression) throws Exception {
        var pom = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(module.resolve("pom.xml").toFile());
        var nodes = (NodeList) XPathFactory.newInstance().newXPath().evaluate(expression, pom, XPathConstants.NODESET);
        List<String> texts = new ArrayList<>();
        for (int i = 0; i < nodes.getLength(); i++) {
            texts.add(nodes.item(i).getTextContent());
        }
        return texts;
    }
}
