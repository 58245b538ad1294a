package org.quillhouse.node.signoff.item;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.quillhouse.sync.DeskFields;
import org.w3c.dom.Document;
import org.w3c.dom.Element;

/// A sign-off as a news item of IPTC's NewsML-G2 2.36. Like its [Ninjs], it never changes.
public final class NewsMl {
  public static final String CONTENT_TYPE = "application/vnd.iptc.g2.newsitem+xml; charset=utf-8";
  private static final String NAMESPACE = "http://iptc.org/std/nar/2006-10-01/";
  private static final String CATALOG =
      "http://www.iptc.org/std/catalog/catalog.IPTC-G2-Standards_32.xml";

  /// XML 1.0 has no way to spell these.
  private static final Pattern NOT_XML =
      Pattern.compile("[\\x00-\\x08\\x0B\\x0C\\x0E-\\x1F\\x{FFFE}\\x{FFFF}]");

  /// The elements in which IPTC's schema allows no tab or line break.
  private static final Set<String> ON_ONE_LINE = Set.of("slugline", "name");

  private NewsMl() {}

  /// Renders `signOff`, whose words are `text`, as UTF-8.
  public static SlicedForm of(SignOffRecord signOff, String text) {
    Document document = newDocument();
    Element item = document.createElementNS(NAMESPACE, "newsItem");
    document.appendChild(item);
    item.setAttribute("guid", Ninjs.uriOf(signOff.story(), signOff.origin().id()));
    item.setAttribute("version", Integer.toString(signOff.revision()));
    item.setAttribute("standard", "NewsML-G2");
    item.setAttribute("standardversion", "2.36");
    item.setAttribute("conformance", "power");
    item.setAttributeNS(XMLConstants.XML_NS_URI, "xml:lang", signOff.language());
    add(item, "catalogRef").setAttribute("href", CATALOG);
    field(signOff, SignOffRecord.PROVIDER)
        .ifPresent(it -> addText(add(add(item, "rightsInfo"), "copyrightHolder"), "name", it));
    addItemMeta(add(item, "itemMeta"), signOff);
    addContentMeta(add(item, "contentMeta"), signOff);
    if (!text.isEmpty()) {
      addText(add(item, "contentSet"), "inlineData", "x").setAttribute("contenttype", "text/plain");
    }
    String xml = serialized(document);
    if (text.isEmpty()) {
      return SlicedForm.between(xml, text, NewsMl::escaped, "");
    }
    int words = xml.lastIndexOf("x</inlineData>");
    return SlicedForm.between(
        xml.substring(0, words), text, NewsMl::escaped, xml.substring(words + 1));
  }

  private static String escaped(String words) {
    Document document = newDocument();
    document.appendChild(document.createElement("w")).setTextContent(spellable(words));
    String xml = serialized(document);
    return xml.substring(xml.indexOf("<w>") + "<w>".length(), xml.lastIndexOf("</w>"));
  }

  private static String spellable(String text) {
    return NOT_XML.matcher(text).replaceAll("\uFFFD");
  }

  private static Document newDocument() {
    try {
      return DocumentBuilderFactory.newDefaultNSInstance().newDocumentBuilder().newDocument();
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException("every JDK writes XML", e);
    }
  }

  private static String serialized(Document document) {
    try {
      var out = new ByteArrayOutputStream();
      TransformerFactory.newDefaultInstance()
          .newTransformer()
          .transform(new DOMSource(document), new StreamResult(out));
      return out.toString(StandardCharsets.UTF_8);
    } catch (TransformerException e) {
      throw new IllegalStateException("every JDK writes XML", e);
    }
  }

  private static void addItemMeta(Element meta, SignOffRecord signOff) {
    addCode(meta, "itemClass", "ninat:text");
    Element provider = add(meta, "provider");
    field(signOff, SignOffRecord.PROVIDER).ifPresent(it -> addText(provider, "name", it));
    addText(meta, "versionCreated", signOff.signedAt().toString());
    addText(meta, "firstCreated", signOff.origin().signedAt().toString());
    signOff.embargo().ifPresent(time -> addText(meta, "embargoed", time.toString()));
    addCode(meta, "pubStatus", "stat:" + Ninjs.statusOf(signOff.kind()));
    if (!signOff.editorialNote().isEmpty()) {
      addText(meta, "edNote", signOff.editorialNote());
    }
    if (signOff.kind() == SignOffKind.UPDATE || signOff.kind() == SignOffKind.CORRECTION) {
      addCode(meta, "signal", "sig:" + signOff.kind().word());
    }
  }

  private static void addContentMeta(Element meta, SignOffRecord signOff) {
    field(signOff, "urgency")
        .filter(it -> it.matches("[1-9]"))
        .ifPresent(it -> addText(meta, "urgency", it));
    field(signOff, "dateline").ifPresent(it -> addText(add(meta, "located"), "name", it));
    addText(meta, "altId", signOff.id());
    signOff
        .takeNumber()
        .ifPresent(number -> {
          addText(meta, "altId", signOff.story())
              .setAttribute("typeuri", "urn:quillhouse-id:story");
          addText(meta, "altId", number).setAttribute("typeuri", "urn:quillhouse-id:take");
        });
    add(meta, "language").setAttribute("tag", signOff.language());
    for (String code : DeskFields.subjectsIn(signOff.fields())) {
      Element subject = addCode(meta, "subject", "medtop:" + code);
      signOff.nameOfSubject(code).ifPresent(name -> addText(subject, "name", name));
    }
    field(signOff, "slug").ifPresent(it -> addText(meta, "slugline", it));
    field(signOff, "headline").ifPresent(it -> addText(meta, "headline", it));
    field(signOff, "byline").ifPresent(it -> addText(meta, "by", it));
  }

  private static Optional<String> field(SignOffRecord signOff, String name) {
    return Optional.ofNullable(signOff.fields().get(name)).filter(it -> !it.isEmpty());
  }

  private static Element add(Element parent, String name) {
    return (Element) parent.appendChild(parent.getOwnerDocument().createElementNS(NAMESPACE, name));
  }

  private static Element addCode(Element parent, String name, String qcode) {
    Element child = add(parent, name);
    child.setAttribute("qcode", qcode);
    return child;
  }

  private static Element addText(Element parent, String name, String text) {
    Element child = add(parent, name);
    child.setTextContent(
        spellable(ON_ONE_LINE.contains(name) ? text.replaceAll("[\t\r\n]", " ") : text));
    return child;
  }
}
